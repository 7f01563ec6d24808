# A revocation shut out the last signer

- Found by: a reading of the code
- Test: `TestTheLastSignersCertificateCannotBeRevoked` in `internal/auth/credentials`

`node remove` refused the only signer, but `token revoke --node` made no such check. The signer exited, and no certificate could be renewed. Both now call `CheckRemoval`.

Two such commands at once, at two nodes, can still remove the last two signers. Restarting any node with the authority's folder mends that, and certificates last 60 days without one.
