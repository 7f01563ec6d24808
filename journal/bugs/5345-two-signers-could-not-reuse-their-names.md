# Two signers could not reuse their names together

- Bug: shop-1
- Status: fixed
- Found by: an independent test that followed the documents
- Test: `TestASignerTakesARemovedNameUntilItHasJoined`

## How it showed

Two signers were removed, and started together with empty disks. One or both exited, and said to empty the disk.

## The cause

A signer with an empty disk signs itself a certificate of generation 0. It raised that when it learned of a removal, but only until some node had answered it.
The other new signer answered first, and knew of no removal.

## The fix

A signer raises its generation for as long as it has never joined its cell, even across a restart. No cell can have removed such a node.

## The cost

`token revoke --node` no longer stops a signer that has yet to join. It never shut one out: a signer has the authority's key.
