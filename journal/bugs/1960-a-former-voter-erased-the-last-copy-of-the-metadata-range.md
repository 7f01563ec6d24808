# A former voter erased the last copy of the metadata range

- Bug: review-1960
- Status: fixed
- What happened: The metadata range left a stopped node and then lost all its current disks. That node started, heard from another former member that it had left, and erased the only copy of the cell's map before anybody could trust it.
- Test: `TestStoryAFormerVoterKeepsTheLastCopyOfTheMetadataRange` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md) wrote a story for the case that its fix had left out.

**Cause.** `Host.drop` kept no former voter of the metadata range, on the ground that a trust of one relies on the map. It does so only if most of that voter's peers have left the range too.

**Fix.** The metadata range is no longer an exception. The test fails without the fix. With it, trusts bring the range back and the cell settles.

**Cost.** The copy stays until a voter answers, as for any other range. There is no controller while the metadata range is lost, so status does not name the node; `node trust --dry-run` lists the copy.
If most of the former voter's peers still have their tombstones, they refuse its copy, and only a controller could change that. The copy is then kept, but a trust is not expected to bring the range back. That case was not tried.

## Review

An independent review found no fault. By reading, a former voter that restarts is in the same state as one that has not yet heard of the move, so it adds no way to a second history.

A trial story on 8 seeds moved two to four voters of the metadata range, one of them stopped, and then stopped all the present voters. The former voter started, and was trusted or lost power on some seeds.
Once the voters were back, its copy was always erased, no node was stopped, the range moved back to that node, and the cell settled. The change to the check of convergence only adds a way to fail.
