# A review of the late fixes

2027-01-01. Status: current.

```sh
go test ./internal/storage/eval -run 'LargeEntry|LagLimitHolds'
go test ./internal/platform/rangeclient -run BesideASmallOne
go test ./internal/lab/sim -run 'TestStory.*Joint'
```

Entries 590 to 594 reviewed the first fixes for lost writes, wedged ranges and false reports. This is an independent review of the later ones,
`73acdc6..e6085ad`. We read each change to the product and to a test, and tried to prove each suspected fault with a test. We found no way to
lose an acknowledged write. An earlier review of the same commits was cut short, and its three fixes and one correction are listed here too.

## Faults

Each of the first three has a test that fails without its fix.

**1. One large entry could still break a healthy stream.** `5f20865` exempts a backlog's largest entry from `--backlog-size`, until the entry is
trimmed. But a trim learns how many bytes it has freed from the next entry in the store. If that entry was still being committed, the bytes
stayed in the count, without their exemption:

```
a request of 2 MiB is committed, and the standby copies it      counted 2 MiB, exempt 2 MiB, limit 1 MiB
a small write is proposed
the standby's pull trims the large entry, and finds no next one   counted 2 MiB, exempt 0
another small write                                               the standby is given up, and must be backfilled
```

The exemption now lasts for exactly as long as the bytes are counted. The first tests missed this because their store took every entry at once.

**2. A lag limit could be passed by 11% while a range's time was slowed** (`5b6c966`, fixed in `bbe0687`). See [584](bugs/584-a-slewed-clock.md).

**3. Silent cells could stop all large commands to a busy cell** (`9d34684`, fixed in `18b90d4`). At the node's limit, one small command that
was waiting for a cell was enough to refuse a large one.

**4. The promise about learners said too much** (`cc1886e`, corrected in `e6085ad`). The barrier needs only a majority of the new voters, so a
leader can leave a joint configuration while the incoming voter is still empty. From then on that voter counts as a bad disk.

## Can a refill lose a write?

`cc1886e` lets a candidate in a joint configuration send snapshots to empty voters ([582](bugs/582-a-joint-range-with-empty-voters.md)). We checked it
by argument, with old voters {A, B, C}, new voters {A, B, D}, and L for the entry that leaves the joint configuration.

| Attack | Why it fails |
| --- | --- |
| The snapshot is older than a write that the empty voter acknowledged. | The new replica starts as any old disk does. It does not vote until its peers have answered, and then only for a log that is as long as theirs. |
| L was committed, A and D are wiped, and B lags. | L needed C, if not B. C refuses B's pre-vote, and cannot refill by itself because its log has L. |
| The same, but C has been removed. | A node without the replica grants nothing, so B has no majority of the old voters. |
| A node holds a later replica of the range. | It answers `Lost`, but it does not grant the pre-vote. It declines a snapshot for the earlier replica. |
| The leader counts what D acknowledged before it was wiped. | Those entries are also on a majority of the old voters. D's old acknowledgments cannot cover the barrier or L, and whoever acknowledges L has all before it. |
| A new leader skips the barrier. | Its term's opening entry is one, and it changes no members until that entry is stored. |

By the same argument, one case beyond the assumption is now worse. If A and D are wiped after the move, and C also returns with a disk from before L, then B and C
refill them, and the range serves without the later writes. It used to wait. That takes three bad disks of four.

## Changed tests

| Change | Verdict |
| --- | --- |
| `44fc4d6`: `command-node-dies` accepts a failover that is called off | Weaker, because it accepted any reason. |
| `2d4a215`: it demands a new span manager, and the possible loss as the logged reason | As strict as a correct test can be. The first version demanded a promotion that its own `--max-loss` forbade. The second attempt must be promoted, and every later check still runs. |
| `9f59a35`: the check of expiry follows the wall clock | As strict. Without a recorded shift both offsets are zero. With one, six new stories show that a key which is early or late by more than the shift is still caught. |
| `e18e223`: the browser test expects 17 nodes, not 11 | As strict. It is still an exact count, and the directory has nine nodes. |
| `caf13d0`: the recorder copies an answer before it shortens it | It changes no check. |
| `7a5c0de`, `5a007f9`: one line of two golden files | As strict. Each follows a message that was reworded, and no figure or state changed. |
| `8f7ea2d`, `a2284af`, `119f865`, `1372c26`, `8500ae5` | Stricter. Each restores a load or a check. |
| Tests that `scripts/test quick` skips | These commits skip none. The one skip, for simulated fleets and jobs, depends only on `-short`, which the full run does not pass. |

## Read, and left as they are

- `6c83836`: a standby has 5 s to answer after a fence, but a call that has begun is awaited. So a hung standby delays the decision by about 6 s.
- `c0057f5` looks only at Pebble's format version. A later version of ours that turns Pebble's log on must raise that version too.
- `5b6c966`: only the leader that slowed a range's time knows that it did. Its successor can understate a backlog's age by up to the 2 s of lead.
- `9746e35`: when the disk is short, a task with an unreadable folder is evicted before one that is known to be large.
- `9d34684` left three queues without a limit for the node, as [593](593-a-review-of-expiry-sizes-and-the-extra-load.md) says.
  Entries [597](597-memory-for-arriving-frames.md) and [598](598-spilling-a-streams-entries.md) close those gaps.
