# A frozen home vouched for its standby (fleet-5)

**Found by** an independent test of the core between cells. A partition began during a move. The standby stated a lag of 47 ms, and lacked a write that the new home had acknowledged 16 s before.

**Cause.** Every answer to a pull counted as proof of freshness. A home that is frozen, or has lost its lease, still answers pulls, and cannot know that it is still the home.

**Fix.** An answer says whether its range is serving under its lease, by the same last check as a client's answer gets. A reader's lag counts from no later than the last moment at which every range of the span said so.
The head stores the difference from the stream's own lag, so a new receiver still knows it.

The simpler rule is to ignore the other answers altogether. We rejected that on reading the code. The stream's lag also feeds the lag limits of every span in the stream, so one span's freeze would slow or refuse the writers of the others.
Moves, failovers and lag limits all know the present epoch, and only readers do not.

The report also saw a watermark above the missing write's version. That is as documented: watermarks of different epochs cannot be compared.

**Test.** `TestStoryAStandbyTakesNoFreshnessFromAFrozenHome`.

**Cost.** A read with `--max-lag` is refused once its span has been frozen, or without a lease, for that long. There is one more flag in an answer between nodes, and one optional field in a stream's head.
