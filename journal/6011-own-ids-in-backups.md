# Callers' own ids in backups

- Tests: `internal/storage/eval/backupids_test.go`, and `TestARetryAfterARestoreIsAppliedOnce`

## The problem

A backup held only rows. An own id protects for 12 hours, and a restore takes less. So a queue that redelivered an order after a restore took its stock again.

To copy the records is not enough. A range goes on serving while it is read, so it also has records from beyond the cut. One of those would answer a retry as a duplicate although the backup lacks its write, which is worse.

## How to tell them apart

| Option | Result |
| --- | --- |
| The versions in the record's answer | A delete and a failed condition have none. |
| The record's expiry, less the window | It is on another clock than the cut, and leaders can have different windows. |
| The range's clock in every record | 8 more bytes for each id, always. |
| One bit for "after the cut" | The next backup would leave those records out too. |
| **The range's clock, only while a cut has passed** | Chosen. A range gets a cut before its clock reaches it, so a record with no clock is from before it. |

None of the others was built.

## In the files

A record is a row with no key, which no earlier backup can have. So blocks, pieces, checksums, pacing, and the restore's fences and samples needed no new kind of item.
A part is read a second time for its ids, and only if one of its ranges says that it has some. They come after the keys, so that an abandoned restore never leaves ids in a table that looks empty.

A restore treats the time since the cut as an outage: it frees no id. After an old backup is restored, an id that it holds is therefore answered unknown for up to 13 hours.

## What remains

- A record does not name its shared table, and its fingerprint covers the stored keys. So a restore cannot give it to one table of a group, or to a table that has changed its kind. Those ids are left out.
- Dated ids are left out. They are refused 15 minutes after their birth anyway, and they would be most of a busy fleet's backup.
