# An idle cell refused most of a bulk load of takes (clients-24)

An independent test of the clients piped 3,000 lines of `CELLSTONE.TAKE` for one item, with syncs of 3 ms. About 1,900 were refused as `overloaded`.

A typed load's command had its timeout from when it entered its lane. That relied on many commands sharing a round trip, and one connection's takes never do. Its time now starts with its batch.
Trouble in the lane still refuses what waits.

The test is `TestATypedLoadOfTakesOnOneTagOutlastsTheTimeout`.

At first, other clients of the tag then waited for the load's whole window (retries-4, from an independent test). A load now has only about four such commands in a lane, and what is late behind it is refused at once.
