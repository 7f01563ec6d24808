# A stream did not notice that one of its ends had gone back

- Bug: operations-1, fleetsim-2, identity-4
- Status: fixed
- What happened: after a restore or `node trust`, a standby had a silent gap, which a drain then made the home; and a restored home differed from its standby for good.
- Test: `TestGoingBackSeeds` and the stories beside it in `internal/lab/sim`
- Found by a random generator: no

## How it showed

Three independent reviews found it with real processes. A standby's cell was restored from old disks, or lost two disks and was trusted. Status
called the fleet healthy, with a lag under a second. A drain of the home, which never had a fault, exited 0 and lost all 33 writes that had waited for
the standby. When the restored cell was a home, it served old values while its standby served new ones.

## The cause

A stream carries only changes, and nothing checked that either end still had what it once had. The home moved a pull that started too early up to
what the follower had once reported. A standby's range took any shipment with a higher number. A home answered a pull that started beyond its own log.

## The fix

A stream's state is in three kinds of range: the home's, the copy's, and the one with the receiver's head. In a cell of six nodes any of them can go
back alone. Each is now checked against a mark that another keeps; `stream/history.go` describes them.

| What went back | The mark that shows it |
| --- | --- |
| A home's range | It stores how far it has answered each follower. Only pulls raise that, so new writes do not hide the loss. |
| The head, or the whole standby | The home stores how far the follower has reported. A copy's range has the number of its last shipment. |
| A copy's range | The head has a receipt for each range. It is checked at each delivery, every 2 s, and before each remote read and move. |
| Either end, to before a move | The new record names the revision that was frozen, and each range must have had it. |

Any difference breaks the stream, and the existing backfill repairs it. A move waits until each follower has been checked since the freeze.
A copy with a gap answers no reads, and a failover to it needs `--accept-unknown-loss`.

**Which copy wins.** When the home has gone back, the standby has writes that the home lacks. But the home may have acknowledged new writes before it
heard from the standby, so neither copy contains the other. The home stays the home, because only an operator may order a failover. The old standby is
kept as a retired copy, and `cell salvage` lists what the home may have lost. It is not kept if the home lost only entries without writes.

The new seeds found two more faults in the first version of this fix:

- A remote read was approved, its range then went back, and the read was answered with the earlier lag (seed 120). The read now checks that the range has
  come as far as it had at the approval.
- A trusted home range went back to its previous role, and the span manager, which had not restarted, never assigned the new one again (seed 67). It now repeats its assignments every 5 s.

Options that were not built:

| Option | Why not |
| --- | --- |
| `node trust` breaks the cell's streams | It misses restores, and backfills after a harmless trust. |
| Compare only with the home's mark | It misses a range that goes back without the head, and a home that goes back. |
| Compare digests before a move | It reads all the data, and leaves reads and status wrong until then. |

## The tests

`TestGoingBackSeeds` restores or trusts one cell at a random moment, amid drains, splits and cuts. Without the fix, 13 of its 16 seeds fail.
These stories each fail without the fix: `TestStoryADrainLosesNothingToAStandbyThatWasRestored`, `TestStoryADrainLosesNothingToAStandbyWithAGap`,
`TestStoryAStandbyWithAGapIsNotReadAndStatesNoLoss`, `TestStoryWhatARestoredHomeHasLostIsKeptForASalvage` and `TestStoryACellThatGoesBackToBeforeAMoveIsNoticed`.

Two tests in `eval/size_test.go` skipped earlier entries with a pull that started beyond anything that the range had sent. That is now the sign of a loss, so they
skip those entries by reporting them as copied. Their checks are the same.

## The cost

None of this was measured.

- A remote read makes one more read inside the standby's cell, beside the one that confirms the receiver.
- Each range of a standby is read every 2 s, and each range of any copy every 5 s. A receiver that starts reads all its ranges before it pulls.
- A move also waits for one pull and one report from each follower, beside the wait for the backlog.
- An entry of a home is a few bytes longer, and the head has about 45 bytes for each range that has been written. The format of the data folder and the protocol changed.
- After a loss, all the standbys of the stream are backfilled, and `--wait-remote` writes wait for that.

## What is left

- A salvage of such a standby shows no deletes, and may list keys that the home still has.
- The table of jobs cannot be salvaged. What a restored home has lost of it is logged and given up.
- If both ends go back together, or a span has no other copy, nothing can tell.

## Review

An independent review looked first for false verdicts, which the simulation could not see, because a backfill hides them. A receiver now logs a loss only once
it has stored it, and that fails any run in which no cell has gone back. Ninety new fleet seeds had none. The tests of the streams, the span manager,
the directory and the evaluator pass with the race detector, and the five scripts that first showed the bugs pass.

The first changed test in `eval/size_test.go` still fails if a page is sent beside a large entry. The second cannot pass without its pages.

The review then showed seven more faults, in [883](883-a-span-manager-that-went-back.md), [884](884-a-gap-found-during-a-failover.md),
[885](885-jobs-that-a-restored-home-lost.md), [886](886-a-failover-to-a-restored-standby-of-jobs.md), [887](887-a-standby-replaced-without-a-comparison.md),
[888](888-deletes-that-a-restored-home-lost.md) and [889](889-a-standby-that-went-back-to-before-a-split.md). Those about jobs and deletes replace what the section above says of them.
