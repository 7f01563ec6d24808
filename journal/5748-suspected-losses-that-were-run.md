# Suspected losses that were run at last

[5507](5507-suspected-losses-in-recovery.md) had only read these.

## An order in no checkpoint, after a restore and a trust

An independent test restored a lone cell of five, trusted one range, and put one node's later disk back. An order in another range was then in no table and no salvage. We ran its script once in each form, on 4013f4c7.

| Form | The order |
| --- | --- |
| The trusted range had split, so the node stops | Listed. [5083](bugs/5083-a-node-that-must-stop-saves-all-that-it-holds.md) has fixed that. |
| No split, so the node runs on | In no checkpoint |
| No split, and one more write to the order's range before the disk is copied | Listed |

So the trust plays no part. The order was its range's last entry, and the copied disk did not yet say that it was committed. The range had had no trust, so its leader replaced the entry as Raft replaces any uncommitted one.
A node cannot tell that from a leader's crash, and to save a checkpoint after each of those would copy whole ranges for writes that nobody was promised. The restore of a lone cell is outside the assumptions. The runbook now says this.

## The others

| Suspect | What was run | Result |
| --- | --- | --- |
| Keys expire early if most clocks jump | Three real nodes, a ttl of 1 h, and clocks put 2 h ahead. A story in a fleet. | The key outlived one wrong clock, and not two. Marked as records-27, by `TestStoryAKeyOutlivesAJumpOfItsHomesClocks`. Other cells could veto a jump, but a cell must serve without them. No fix was built. |
| A task runs twice after both copies of its shard are restored beside a silent cell | A story | Shown. Marked as records-19, by `TestStoryAHomeRestoredWithItsStandbyRunsNoTaskThatASilentCellHas`. The shard sees just what it would after a power cut beside a dead cell, where P13 has it start tasks ([3110](3110-a-job-shard-waits-after-a-cold-start.md)). |
| A majority that a trust gave up acknowledges writes | The two tests of [935](bugs/935-a-majority-that-was-given-up-serves-again.md), on real processes | Both pass: in a fleet it acknowledges nothing, and it stops once it meets a trusted node. A majority that reaches nobody, in a lone cell or for a span with no standby, was not run. 935 shows why no rule can stop it. |
| A Redis counter is applied twice after a lost connection | Real nodes. A command was sent, its connection closed unread, and the command sent again. | `INCR` counted twice, and `CELLSTONE.TAKE` once, as `docs/applications/redis.md` says. The two `INCR`s are byte for byte those of a client that means both, so no server can fix it. |
| A task was `succeeded` with no report | `TestATaskThatIsKilledNeverSucceeds`, seven times on busy cores | It passed. The cause is [still unknown](bugs/573-a-success-that-nobody-saw.md). |
| A put on a narrow link was refused as `no_lease` | Nothing | There is no record of that run. |
