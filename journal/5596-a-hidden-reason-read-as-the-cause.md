# A hidden reason read as the cause (console-9)

**Found.** An independent test of the console saw "cannot run (restricted)" with a token that lacked the job's rights.

**Cause.** The mark for what was left out was a word that could be a reason.

**Fix.** It now says that the details are hidden from this token.

**Test.** `TestAHiddenReasonDoesNotReadAsTheCause`.

**Cost.** None.
