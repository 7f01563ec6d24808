# An incoming copy was dropped before its comparison

- Found by: `TestHastyOperatorSeeds`, on seed 911706 of 4013f4c7
- Test: `TestStoryANomineeKeepsTheWritesThatOnlyItHasWhenItsHomeGoesBack`

**How it showed.** A span's standby was cut off, and the copy that was to replace it had later writes. The home was restored. That copy was given up 140 ms later, and erased, with the only copy of those writes.

**Cause.** The stream found the loss in another span first, and broke. The directory gives up a broken stream's incoming copies at once, and keeps only those that are known to be ahead. This one had yet to get an answer.

**Fix.** When a loss at the home breaks a stream, the receiver counts every incoming copy as ahead, as it already did for the other ranges of the copy that found it. The break and the doubt are in one report.

**What the fix broke.** The salvage of such a copy listed all its rows, even those that the home had. The full suite found that, in `TestStoryAWriteThatReachedAStandbyWithAGapSurvivesThoughThatStandbyPullsOn`.
A row of a copy that was never compared is now left out if the home has that very version. The home's record of its gaps is not used, since it need not have been adopted. Such a salvage needs the home, or `--allow-uncertain`.

**An option that lost.** The directory could wait for each comparison. That worked, but needs a limit on the wait, after which the copy is lost again. It also failed this fix's story, in which the broken stream is replaced before the comparison.

**Cost.** A copy that turns out to have nothing more than its home is kept until `cell salvage --forget`.

**Left,** and only read: if the stream breaks for another reason in the moment after the restore, the copy is still given up uncompared.
