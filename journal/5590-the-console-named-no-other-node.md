# The console named no other node (console-2)

**Found.** An independent test of the console killed the node that served the page, and had no way on.

**Cause.** The notice only named a command.

**Fix.** It links to up to four nodes that were live, in different cells or domains. The links hold no token, since an address may have passed to another machine.

**Test.** `TestThePageNamesAnotherNodeWhenItsOwnIsSilent`.

**Cost.** None.
