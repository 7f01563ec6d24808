# A revoked token held up another token's Redis commands

**Bug:** relay-1, found by an independent test of the clients.

**How it showed.** Two tokens counted on one tag through one node. When one was revoked at a node of the key's home, the other's commands waited 1.7 s, and were then refused as `unauthenticated`. That happened in five revocations of six.

**Cause.** All tokens but those of tasks share a tag's lane, which has one batch at the store. The revoked token's client retried its batch until every node had turned it away. The lane then gave that error to all that had waited.

**Fix.** When a login's token falls, the node closes that token's client, which ends its batch at once. An error that is about one token refuses only the waiting commands of that token.
The revoked batch may still take effect after the others, as any command with an unknown outcome may. Its connection has been closed, so nobody is told otherwise.
An HTTP or gRPC call that is under way with the same token now ends with `client_closed`.

A lane for each token would be simpler, but the listener's clients would then no longer see one order.

**Test.** `TestRevokingATokenNeitherHoldsUpNorRefusesAnother`, which fails if the error reaches all tokens. In the tester's script, the valid token had no error in six revocations. Its longest wait was 0.66 s, on a machine with a load average near 200.

**Cost.** None on the path of a command that meets no error.

The first form of this change crashed `TestANodeWithoutTheCellTimeLeavesNoWriteInDoubtForItsDate` in a full run. Its listener had no `CloseClient`, and its token falls as the test ends.
