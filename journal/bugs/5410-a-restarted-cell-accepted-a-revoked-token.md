# A restarted cell accepted a revoked token

**Bug:** tasks-1, found by an independent test of jobs and security.

A token was revoked while a whole cell, or the directory, was down. Just after the restart, that token made a new admin's token, which then worked everywhere.

A starting node let tokens in after its first exchange of keyrings. The quickest peer was a neighbor that had been down too. And a directory's node asked no cell, since it has no map of the fleet at that point.

Now an answer says whether its sender has caught up, and only such an answer ends the wait early. Each node also keeps the addresses of other cells in a file, `contacts`.
We first meant to take those from the fleet's map, but a node gets that only after its cell's elections, which can take longer than the whole wait.

`TestARestartedNodeDoesNotCatchUpFromANeighborThatWasDownToo` shows it.

**Cost.** After a restart of a whole cell, tokens wait for one call to another cell, and for 2 s if none answers.
**Left.** The wait still ends after 2 s, so that a cell that is cut off can serve.
