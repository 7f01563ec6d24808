# After a restore with TLS, an operator was told to empty a needed disk

- Bug: review-913
- Status: fixed
- What happened: A node that only the lost history had removed exited with the advice to empty its folder, although the restored cell needed its replicas.
- Test: `TestARemovedNodeSaysHowToReturnWithItsData` in `internal/auth/credentials`
- Found by a random generator: no

## How it showed

An independent review repeated rejoin-4 of [722](722-a-restored-cell-meets-its-lost-map.md) with TLS and real processes. The node exited at each start, and 10 of 20 keys could not be read.

## The cause

A removal also revokes the node's certificate. A batch node kept that revocation through the restore, and passed it on.

## The fix

The revocation stays, because a restore must not let a stolen key back in. The node needs only a new certificate, and its error and the runbook now say so: delete `node.pem`, and nothing else.
With real processes, whose nodes had the authority's key, all 20 keys could then be read.

## The tests

The test checks the advice of a removed node.

## The cost

The ranges of that node wait until an operator has done this.

## Review

A second independent review read the change, and found no fault. It did not repeat the restore with TLS.
