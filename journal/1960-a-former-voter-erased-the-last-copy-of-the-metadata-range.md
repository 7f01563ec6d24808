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
