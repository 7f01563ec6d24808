# Three faults of the change feed

[An independent review](4310-an-independent-review-of-the-feed-and-of-dropping-tables.md) found them.

## The halves of a span fail over at different points (review-4310)

The history from before a split stays with the left half. If either half goes back to before the split, that history and the right half's rows can differ.

| Option | Verdict |
| --- | --- |
| A split waits for the standby | It stalls writes, and changes the directory for every table. |
| Keep each failover's cut-off | It gives an exact notice if the right half lost more. If the left half did, the changes are gone anyway. |
| **End the cursor where the feed cannot be sure** | Chosen. |

A range now knows its span's bounds. A log notes if it still covered another span's positions at a loss, and which loss and bounds its span had at its birth.
A reader that crosses a span's border through such a log gets `cursor_too_old`. That includes halves that both go back to one point before their split, where the old answer was right.

The model now has spans that split, and that move and fail over separately. Its seed 2689 broke our first fix: a search for the last shared stamp went left into another span, whose epochs had risen by themselves, and gave too narrow a notice.
So a notice now goes back to the last record that covered the segment, and a stamp matches only in the log that it came from. 15,000 seeds then passed, in which 8,522 cursors ended. The model fails over far sooner after a split than a fleet does.

## A first scan under skewed clocks (review-4311)

A scan left out rows by their version, which says nothing across epochs. Now a page from another epoch is discarded. The consumer reads to the end of the log, and the scan goes on with that stamp.
A scan that is repeated after a loss also takes the log's latest stamp. The price is that either may list a row again, as the consumer already has it. With any clocks, 53 of 1,500 seeds had failed, and none of 4,000 does now.

## Stored keys under the feed's prefix

A key longer than any user's would have added 2 KiB to each entry. To compare each row's position with the hash of its key is not enough, since a record's number can spell a tag in braces.
So the prefix has a tag of its own, and another at that tag's position. A leader's pending rows are now told apart by position as well as by key, as the store's always were.

## A planted bug's symptom

After these changes, `TestRandomSeedsCatchEveryPlantedBug/silent-loss` failed, although seeds 3, 10, 12 and 19 caught the bug. It knew only the message for a dropped change that is its key's last.
If the new home writes that counter again, the same unreported change shows as a counter that falls or repeats. That now has a message of its own, which the symptom includes. An independent review found that our first pattern also matched a counter that skips forward. The seeds and the number of failures allowed are as before.
