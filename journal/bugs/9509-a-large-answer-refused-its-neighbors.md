# A large answer had its neighbors' writes refused (fix-11)

An independent test of [the bound on stored answers](../9501-a-bound-on-stored-answers.md) took a table to it with Redis transactions that read a large value and wrote. Over 90% of other connections' `DECR`s of that tag were then refused as `disk_full`.

**Cause.** The listener guessed whether a refusal was for the bound or for a full disk, from whether its batch had a command that only read. A `MULTI` that also wrote did not count.

**Fix.** It no longer guesses. The refusal has a fixed explanation, which the listener knows, and it then halves the batch. A new code would have been cleaner, but released Go clients do not know it.

**Test.** `TestAWriteIsNotRefusedForTheAnswerOfATransactionThatSharesItsBatch`. **Cost.** None, and less code.
