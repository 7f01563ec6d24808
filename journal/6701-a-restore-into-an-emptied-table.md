# A restore into an emptied table

- Repeat: `go test ./internal/storage/eval -run EmptiedRange`, and `go test -tags e2e ./cmd/cellstone -run 'EmptiedTable|ResumedRestore'`

## The problem

An operator deletes every key, and restores last night's backup. The table still has the records of today's requests, so a retry got its first answer, for a write that was gone.

| Option | Why it won or lost |
| --- | --- |
| The restore drops the table and creates it again | A write between its check and the drop would be destroyed. |
| Refuse a table that remembers any id | A shared table cannot tell its dated ids from its neighbors'. It would also refuse a new fleet after one trial write. |
| Forget the records, so that a retry is applied | The backup may have the write and not the id, as those of `8defe093` do. And a step of a paused run could free the ids of live writes. |
| **Disown the records, so that a retry is answered unknown** | Chosen. It is safe however late it comes. Dropping the table first still has retries applied. |

Dated ids are disowned up to a date in the range's window, which streams carry. Each own id gets another record, so shared tables are told apart, and standbys and splits need nothing new.
The backup's record of the same id must then win again, through any number of restores, so a record counts them.

A later expiry was the first idea for that order. But a standby takes expiries as time left, so a record that was copied slowly would outlast the one that disowned it.
Backups and backfills leave out a record that has been replaced, since they put every slot's records into one.

[6703](6703-an-independent-test-of-clocks-and-restores.md) says how a resumed restore knows whether to disown.

## What remains

- A restore into a shared table that exists disowns its neighbors' dated ids too. A retry that is under way just then is answered unknown.
- `kept` counts keys with another value. A key that a client deleted meanwhile is loaded again.
