# node trust reached whichever node had the address

- Bug: identity-11
- Status: fixed
- What happened: `node trust b` made node c trust its disk, because c had taken over b's address.
- Test: `TestOnlyTheNodeThatIsMeantTrustsItsDisk` in `internal/control/membership`
- Found by a random generator: no

## How it showed

In an independent review the command exited 0 and said that b trusts its disk, while c logged that it does.

## The cause

The call named no node.

## The fix

The command sends the node's name and its cell's ID, and any other node refuses. The commands that look for a node of one cell now also check which cell has answered.

## The tests

The test above. The review's script passes.

## The cost

None.

## Review

An independent review ran the first script again on the merged code, and it passes. It tried no further variant.
