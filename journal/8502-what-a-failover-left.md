# What a failover left, and who may sell afterwards

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/model/fleet -run EveryReaderAgrees` and `go test ./internal/lab/sim -run 'ItemsHomeThatMay|ItemsDoNotOpen|MayHaveLostAReturn'`

Seven places worked out from a retired copy's flags what its failover had left, and they disagreed about a keeper that was never verified ([bugs/8502](bugs/8502-an-old-keeper-let-stock-be-sold-twice.md)).

## One answer

`RetiredCopy.Left` says gap, prefix or whole. The directory's assessment and the new home's check only write its inputs. The test tries all 256 combinations of those against nine questions that its readers ask.
Writing the questions down showed that an inventory needs two thresholds, where it had one:

| | Needs |
| --- | --- |
| A shard that replays its old home's writes | A prefix. The backlog has all that the standby lacks, or says that it has not. |
| A shard that gives those writes up | Whole. It may otherwise still have units that it had sent away. |
| A span of items, which is never replayed | Whole. Nothing asked this at all. |

## Items that are not whole

| Option | |
| --- | --- |
| Mark the failed cell's copies `Uncertain`, as the report proposed | Its shard then asks for a repair, but only if it shares the faulty keeper. The other shards go on selling the doubled units. And a new home applies no log to an uncertain copy, so more is lost. |
| Report a problem, and go on selling | It ends the silence, and still oversells. |
| Raise each `granted` to the shard's `received`, with no operator | A closed shard's true total is in the dead cell, so the home would have to wait for that anyway. |
| Close every shard | Safe, but all checkout stops for the items of one cell. |
| **Close the span of items until a repair has closed every shard** | Chosen. The units in the shards are rightly theirs, so those and all other items go on selling. |

The directory marks the span `uncounted` in the record that shows the loss, so the new home never opens. It then asks the shards twice a second, and opens the span once all have the mark of one repair.
The repair itself is unchanged, so a released command does it too.

A repair that had marked every shard before the loss may have read the items already, and must not count. My first plan compared the mark's time with the loss's, which a wrong clock would defeat.
The directory now remembers which repair it first saw. A new leader has forgotten that, so a repair that spans an election within that half second waits in vain, and must be run again.

I had not planned any other way to open them. Six older stories then failed, in which a standby only loses power, and the dead cell returns with everything. Those had needed no repair.
So the directory also asks the old home, and opens a span from which the failover dropped no write at all. It cannot ask only about the writes that had been confirmed, because a home stores that late.

## The cost

After `--accept-unknown-loss`, an adoption of old disks, or the loss of their only copy, the items of those spans sell only what the shards hold, and take no change of stock. A backup waits for them too.
That includes a standby that had only lost power, which nobody can tell from one that was restored. If a transfer was in flight, a repair is needed even once the old cell is back. The repair needs the failed cell's shards, so the operator must bring that cell back or give up its last orders.
A fleet that is not finalized stores no such mark, and has only the shards' half of the fix.

## Not covered

A cold home that is adopted with no sign of old disks, as with `--not-restored`, is taken at the operator's word, as P26 says.

## What independent checks changed

A tester adopted an old copy of the archive, and repeated a cancel that it had lost. That freed the order's units twice. So spans of the archive become `uncounted` too (`Span.CountsUnits`). Their carts cannot be read, changed or listed until the repair.

A review found `TestStoryAColdHomeIsAdoptedWheneverItsStandbyIsFailedOver` looser than before. After a power cut, it again requires the home to serve unasked within 7 s.
After a restore, it lets an operator adopt the cell's other spans first. The old test was not wrong: that is availability which [holding a restored cell](8503-a-restored-cell-is-closed-as-a-whole.md) has cost.

The same tester interrupted a repair once the items had opened, and added a cell. Its shard had no mark, and sold the doubled units. A span now stays `recounting` until a repair has finished, and no cell's shards begin meanwhile, in any inventory.

A failback also moved serving spans into a cell that was still held, which closed them. No span now moves to such a cell until it has been adopted.
