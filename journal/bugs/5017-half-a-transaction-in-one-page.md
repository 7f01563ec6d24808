# One page of a scan showed half a transaction (clients-21)

An independent test of the clients moved an order between two keys of a tag, with 12,000 expired keys between them. About 30% of single pages had neither key.

A leader ends a scan after 2,048 dead keys. The Go client and the gateway then read on from that place, and gave the last read as the whole page. A key that was written behind the place meanwhile was missed.

The leader now remembers the stretch that it has skipped, and the keys that are written in it. The client sends the same scan again, which looks at those keys and goes on behind the stretch.
So the page that is returned comes from one evaluation, with one lag and one watermark. The gateway's own loop is gone.

An empty page with a place to go on from would be simpler, but callers are told to go on from a page's last key. Starting over after any write to the tag would starve the reader of a busy queue.

The tests are `TestAScanThatIsSentAgainPastExpiredKeysShowsOneMoment` and `TestAScanIsSentAgainUnchangedToANodeThatRemembersItsPlace`.
Each write compares its position with up to 64 stretches, for 10 s after such a scan. A released Go client still reads on from the place, and so needs its upgrade.

The first fix remembered only 64 written keys, deleted or not, so a scan of a busy tag never ended (retries-5, from an independent test). It now keeps a few thousand, and drops those that are deleted.
