# Listing, exporting and importing a whole table

## The problem

A scan stayed within one tag, so a shop could write orders and never list them. A trial by a new user turned Cellstone down for that.

## The decisions

These were argued. Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is a cursor? | A run of positions and a key. It names no range or cell, so no change of those can void it. | An iterator on a node gives a snapshot, but dies with its leader and pins files. |
| Which operation? | The same `Scan`, with a segment. One function reads both kinds of page. | A new kind needs a second path through every listener and checker. |
| How long may a page take? | It ends after 256 KiB or 2,048 skipped rows, so it can be empty. | To fill each page would let a rare prefix hold a node for as long as its range is large. |
| How does CSV carry any bytes? | A column marks the rows that have an escaped field. | To strip every leading apostrophe would misread a file that a person wrote. Base64 can start with `+`, which is a formula. |
| Which JSON library? | `jsontext`, which refuses a broken escape or a repeated name. | `encoding/json` accepts both in silence. |
| What about a bad line? | A file is checked whole first, which reads it twice. | To stop halfway leaves the user to work out what was written. |

An import keeps one write under way for each key, since requests may take effect in any order.

## Measured

600,000 rows of 20 to 300 bytes, as JSON Lines, on three nodes that share 12 cores of a quiet machine. Each export was equal to the file.

| Rows a second, in three runs | As first built | With paced rounds and the cheaper store | Target |
| --- | --- | --- | --- |
| Import, with its check of the file | 119,000; 105,000; 109,000 | 130,000; 137,000; 128,000 | 200,000: missed |
| Export, at the default `--rate` | 240,000; 239,000; 238,000 | 242,000; 240,000; 240,000 | 200,000 |

## What is not done

Redis has no `SCAN`, the drills do not record a scan across tags, and a page that is not in memory is read on the event loop. What an export or an import costs checkout was not measured.
