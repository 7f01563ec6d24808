# The last signer was removed in silence

- Bug: shop-7
- Status: fixed
- Found by: an independent test that followed the documents
- Tests: `TestTheLastSignerCannotBeRemoved`, `TestStatusNamesACertificateThatNoSignerRenews`

## How it showed

A lone cell's first three machines were replaced. They were its signers. Status said that the cell was healthy until the certificates expired, and then nobody could connect.

## The cause

Neither `node remove` nor status knew of signers.

## The fix

The node that takes the request refuses to remove the only signer in its keyring, after asking the fleet whether another has started.
That cannot see signers that are dead, have lost their folder, or are removed at the same moment. So status also reports `renewal_overdue` for a certificate in
the last third of its life. It does not unsettle the cell, because the cure is a restart, and a rolling restart waits for a settled cell.

## The cost

Status reports have one more optional field.
