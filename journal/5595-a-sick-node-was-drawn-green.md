# A sick node was drawn green (console-8)

**Found.** An independent test of the console filled a node's disk, and saw no change.

**Cause.** The square went only by the node's state.

**Fix.** A live node that is sick, stuck, nearly full, restarting or without a certificate is an amber triangle. All but sickness come from the status's problems, of which a cell lists only so many of each kind.

**Test.** `TestASickOrFullNodeLooksUnlikeAHealthyOne`.

**Cost.** None.
