# 6121. What a feed, a cursor and a file mean

Independent tests found twelve ways in which the feed, import and export gave wrong answers. Their scripts all pass now. No speed was measured.

## A Redis pipeline's writes were missing from the feed

The listener joins a tag's commands into one transaction, and the feed has one change for each key of a transaction.

| Option | |
| --- | --- |
| Record every write of a transaction | It shows values inside a `MULTI` that nobody could read. |
| Never join two writes of a key | A hot counter would take a round for each `INCR`, even with no feed. |
| Give each command's row its own version | A backup's cut and a stream both assume one version for a transaction. |
| **Mark where each command begins** (`Op.Separate`) | Rows keep one version. A replaced write gets an unused tick before it, in the feed only, as an expiry already did. |

Commands such as `APPEND` are worked out on a copy, and only the last value is written. To send every value would make 128 appends to 100 KB write 12.8 MB.
So the last value goes first, on the condition `IfNoFeed`, and only a table with a feed pays for a second try.

## A notice that never came

A notice concerns earlier batches, so a reply that already had changes ended before it. The gateway opens a new feed for each call, and a nearby cell's changes
always came first. But the notice can move to the front, if the changes that it covers are removed: nobody has had them. `ChangeBatch.Append` does that, and replaces three special cases.

## Work that outlived its table

A name passes to a new table, and a client follows it. I first meant to add an identity to the routes, which released clients would have had to ask for. It was there already:
a span's era carries the count of its name's drops. A pinned call is sent only to one count, and a cursor begins with that count and a hash of the name.

My test then failed for shared tables. A table that was created again got its old number back, so the old routes worked and the client never learned of the drop. The number now depends on the drops.

## Files

`encoding/csv` rewrites CR LF and does not say which fields had quotes, so `rowfile` has its own reader. With commas, RFC 4180 decides. With tabs there are two dialects, a spreadsheet's and a dump's,
and no header tells them apart. An option to choose would leave a wrong default, so a row is refused where the two differ in a way that either could have written.
One case is left to the spreadsheet: a quoted field that holds a comma, a semicolon or a doubled quote.

A row that has expired is sent with `IfAbsent`. To skip it would lose live rows whenever the importer's clock is ahead.

`outfile` renames a draft into place if that can have the old file's owner, mode and links. Otherwise it copies the finished draft into the old file, the growing part first, so that a full disk leaves the old contents.

## What remains

- A crash during that copy can spoil the file. Extended attributes other than an access list are not carried over by a rename.
- A cursor of another fleet's table with the same name is not refused by a scan.
- A row that looks expired to an importer whose clock is ahead does not replace an existing key. It is counted as `expired`.
- A gateway waits 500 ms for the rest of a table once it has changes. A cell that is further away than that can still be starved by a busy near one.
- `drill record --out` does not use `outfile`.
