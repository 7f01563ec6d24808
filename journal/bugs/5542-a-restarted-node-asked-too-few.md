# A restarted node asked too few what was revoked

- Found by: a reading of the code
- Test: `TestARestartedNodeAsksItsWholeCellIfThoseThatItJoinsAreDown` in `internal/auth/credentials`

A node that starts asked five of its cell, the directory and ten others. With no map yet, its cell was only its `--join`. If those were down or starting, it accepted a revoked token until a round of gossip, although running nodes knew better.

The file `contacts` now has the node's own cell too. If none of the first nodes that it asks was up, or after 0.5 s, it asks up to 256 more. The wait is still at most 2 s.
So after a power cut of a large cell, each node may make that many more connections.

A node that reaches nobody who knows still goes by its disk, as one that is cut off does. Refusing every token then would lock out the operator who has to run `node trust` on a lone survivor.
