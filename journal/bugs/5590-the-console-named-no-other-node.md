# The console named no other node

- Bug: console-2
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestThePageNamesAnotherNodeWhenItsOwnIsSilent`

## How it showed

The test killed the node that served the page, and had no way on.

## The cause

The notice only named a command.

## The fix

It links to up to four nodes that were live, in different cells or domains. The links hold no token, since an address may have passed to another machine.

## The cost

None.
