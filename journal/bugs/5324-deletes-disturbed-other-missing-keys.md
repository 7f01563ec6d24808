# An MGET of keys that nobody touched was refused as contended

- Bug: callers-8
- Found by: an independent test of the clients
- Tests: `TestDeletesSeldomDisturbTheWatchesOfOtherMissingKeys` and `TestAWatchNoticesAKeyThatCameAndWentHoweverManyDeletesFollow` (eval)

**How it showed.** An MGET of 3,000 missing keys was always refused while another client deleted 1,500 other keys a second.

**Cause.** A missing key's version came from one of a range's 4,096 shared slots, and every delete raised a slot. So a few deletes
changed the version of some watched key, and an MGET needs a moment in which they all stay the same.

**Fix.** A leader keeps up to 3,072 recent deletes by the key's whole hash, and then moves them into the slots all at once. Untouched keys
now change only at that moment, however many are watched. A try is spoiled about once for every 3,072 deletes in its ranges, and the next succeeds.

**Options.** Moving only the oldest delete at a time would raise the slots just as often as before. Reading only the changed tags again
gives no common moment. More slots help only in proportion to their memory.

**Cost.** An insertion into a map for each delete, and up to 70 KiB for each leader that deletes. A very large MGET can still be refused if its
ranges delete many thousands of keys during every try.
