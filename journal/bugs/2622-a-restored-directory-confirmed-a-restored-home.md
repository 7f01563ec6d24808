# A restored directory confirmed a restored home, whose deletes then left no trace

- Bug: review-2622
- Status: fixed
- What happened: A home and the directory were both restored to a time when a span had no standby, while its new home was cut off. The restored home acknowledged a delete, which was neither kept nor listed.
- Test: `TestStoryASalvageListsTheDeletesOfAHomeThatWasRestoredWithTheDirectory` in `internal/lab/sim`
- Found by a random generator: no

We found it by attacking the tombstones of [2520](2520-a-restored-home-with-no-standby-is-not-fenced.md).

## The cause

A home stops keeping tombstones once the directory has confirmed its map. A directory that has gone back as far confirms it wrongly.
The two see just what they would see after a power cut of a fleet with one cell. So to keep tombstones in this case, such a fleet would have to keep them for ever.

## The fix

A restored directory always begins an era. If one may have begun since the span left the restored copy, the salvage compares that copy with the span's home, with the requests of [888](888-deletes-that-a-restored-home-lost.md).
It lists every key that the home has and the copy has no row for. That includes every lost delete, but also every key that was created after the disks were copied, and nothing tells the two apart.
So these keys are listed as `maybe_deleted`, and never among the `writes`, which is all that the runbook's script reads. A delete that did leave a tombstone is among the `writes` as before.

## The tests

Both cases of the story fail without the comparison. The stories of 2520 require that nothing is listed in this way while the directory has not restarted.

## The cost

A directory that has merely restarted begins an era too. A salvage of a restored home then needs the new home to answer, or `--allow-uncertain`, and its `maybe_deleted` can be long and can grow between two runs.
The operator must check those keys against other records. An internal request has one more optional field.
