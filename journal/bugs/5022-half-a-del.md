# A long DEL of one tag was seen half done (clients-27)

An independent test of the clients deleted 200 keys of one tag with one `DEL`. Through another node, 790 of 3,000 reads saw only the first 128 gone.

The listener divided the command, as it does one that spans tags, because a request has at most 128 operations. Only the second kind is documented as not atomic.
Such a `DEL` is now refused as `CROSSSLOT`, like a long `MSET`. A longer request for deletes would keep it working, but the bounds on entries, answers and decoders' memory all rest on that limit.

The test is `TestADelOfOneTagIsNeverDivided`. The cost is that a program with such deletes must send them in parts.
