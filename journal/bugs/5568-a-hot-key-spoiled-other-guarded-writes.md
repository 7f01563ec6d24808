# A hot key spoiled other clients' guarded writes

- Bug: wire-2
- Found by: an independent test of the clients
- Test: `TestAGuardedWriteIsNotSpoiledByAKeyThatOnlyAnotherCommandReads`

A Redis `SET NX` of a fresh key was refused as `contended` after 2.5 s, and so were plain counters behind it.

Guarded commands of one tag are drafted together, and their write holds only if no key of any of them has changed. One client's `SETNX` of a hot key thus spoiled them all, although it wrote nothing.

A batch whose commands have different keys is now halved once it has been spoiled twice. One whose commands all have the same keys stays whole, since halves would only contend more often.

Our first fix also let the commands behind a `contended` one run. An independent review saw that the manual promises to refuse them, so that part was undone.

**Cost.** Such a batch takes more round trips. A guarded write of the hot key itself still holds its tag up while it retries.
