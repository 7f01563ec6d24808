# A token was stored as a node's name

- Bug: machines-6
- Status: fixed
- Found by: an independent test of [the fix for compute-4](5162-a-token-reached-the-event-log.md)
- Test: `TestATokenIsRefusedAsEitherHalfOfANodesName`

`token revoke --node east-1/TOKEN` put the valid token in every node's `keyring.json`, as the name of a removal.

The check for secrets looked only at whole names. It now looks at each side of a slash too, at no cost.

A secret that is joined to a name in another way still passes. Refusing those too was tried earlier, but a chosen `--token` may be part of a real node's name.
