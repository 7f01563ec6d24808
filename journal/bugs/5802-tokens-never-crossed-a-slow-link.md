# New tokens and revocations never crossed a very slow link

**Bug:** relay-2, found by an independent test of the clients.

**How it showed.** With TLS, a region had a round trip of 2.2 s to the others. It served, and its streams flowed. But a revoked token went on writing there, and a new one was refused, for as long as the delay lasted.

**Cause.** Every call of a round of gossip had 2 s, and its dial 4 s. The event log's comparison had the same limits.

**Fix.** A second series of rounds, to other cells only, waits 30 s for each call, and a dial may take as long. The keyring and the event log share it (`gossip.CallAbroadSlowly`).

- A longer limit for the one series would let a dead partner delay every round, and with it the end of expired grants.
- Rounds that overlap could send several whole keyrings at once over the very link that is slow.

`token revoke` still waits only 2 s for such a cell, and names it as not reached.

**Test.** `TestTokensAndRevocationsCrossAVerySlowLink`. Its first version delayed only the dial, and passed without the longer calls, because a dial outlives its call. It now delays each request too. The tester's script passes.

**Cost.** The nodes that speak to other cells send twice as many digests there: about two more of each kind every 5 s.
