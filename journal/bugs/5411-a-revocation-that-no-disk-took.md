# A revocation that no disk took

**Bug:** tasks-4, found by an independent test of jobs and security.

With every disk full, `token revoke` exited 0. After a restart the token was valid again. A failed save of the keyring was only logged.

Each kind of revocation now ends with a save, and exits 4 if that fails. It is in force all the same, and the node saves it once it can. `TestARevocationThatCannotBeSavedIsNotConfirmed` shows it.

We left `token create` as it is. A cell with full disks needs a join token in order to get new nodes, and a token that a restart forgets is refused, which is safe.
