# Two corners of a restore

## A range of jobs goes back as they move

- Test: `TestStoryAJobIsListedIfOneRangeOfItsStandbyIsTrustedJustAsItMovesThere`

[6203](6203-jobs-keep-their-old-home-until-they-have-two-copies.md) freed the old home of rescued jobs if one span manager had run at the new home throughout. One range can go back under a running span manager. The story lost a job that way.

| Option | Result |
| --- | --- |
| Also compare trust epochs | Most of one range's disks can be put back with no trust. |
| Free it only if its salvage lists nothing | After a restore to last night, every job that has since been swept would be listed. |
| **The run also ends when a range of the span is seen cold** | Chosen. Old disks always come with a cold range. |

A report could be from just after such a restart, and before the stream has found the gap. So the run is taken from before the freeze, and the standby is audited after it, as for a failover. The story does not reach that second part.

**Cost.** The move waits for one more report. If the standby is still cold as the jobs are frozen, their old home waits for a salvage.

## A standby is removed

- Test: `TestStoryNoWriteWaitsForAStandbyThatIsBeingRemoved`

[6204](bugs/6204-a-home-restored-to-before-it-lost-its-standby.md) left a snapshot between `table alter` and the drop undetected, and widened an assumption for it. Those disks do look like a power cut's. But they need not lack anything.

| Option | Result |
| --- | --- |
| Keep the dropped copy until its home has answered | The write would be listed, but the home would have served without it. |
| Demote the standby to a candidate first | Every rule for incoming copies would need an exception. |
| **No write counts on a standby from the record that says it is leaving** | Chosen. The drop names that record, so older disks stay closed, and later ones have every write that waited. |

That record is the one that `table alter` makes anyway. The assumption is as narrow again as it was. `wait_remote` is refused from the change on, which is about a second earlier than before.

## Jobs that were listed falsely

[6201](6201-a-salvage-lists-jobs.md) listed a job whose row had news just before a failover, once the new home had swept it. A crowded shard sweeps after 10 minutes, and the manual says to submit such a job again.
A whole failover keeps every accepted request, so its old home now lists no job whose last request is dated before the cut-off. That uses a wall clock, but a wrong one can hide only a request that was never accepted.

## A stray with the only copy of an earlier epoch

Seed 6718087 of `TestHastyOperatorSeeds` lost a job. Restores had left it only in an old home that was set aside, whose salvage listed just the writes of its own epoch. The job was from the epoch before, and the span had since been adopted from older data.
Such a copy was doubted only if it had revealed a restore, which a copy of jobs never does. Any home that is set aside is now doubted once the span goes on from older data, in either order.

## What remains

- The random search of recoveries ran 1,619 new seeds on five versions, and not 2,000 on one. Two failed: that one, and 6717139 ([6712](6712-a-shard-is-made-plain-without-its-standby.md)). The last 260 ran with both fixes.
- After a failover that was not whole, or a restore, a swept job can still be listed.
- A lost stop is not listed once the kept copy has swept the job. A missing row cannot show whether the job was stopped, had finished, or never reached that copy. Both copies must have been restored.
- A replaced standby of jobs is freed on its successor's backfill. By then the home and the successor each have every accepted job, so a loss takes a restore of both.
