# A search reads only the table that has its key

- Date: 2027-01-08. Status: current. It replaces the two ways to search of [3401](3401-filters-that-survive-a-restart.md).
- Winner: `31792a37`. The other options were not built.

## The problem
On a store ten times its memory, an eighth of checkout's reads are of old orders. Pebble reads a table's whole filter to ask it, so such a store searched without filters, and read blocks in every level: up to 14 reads of the disk (*derived*).
Yet the store had those same filters in memory.

## Options
| | |
| --- | --- |
| Open the table ourselves | Values in blob files need Pebble's internals, and so do range deletions. |
| Give Pebble a stub, and keep the filter in a file of our own | Another file and sync for each table. |
| **Name each table by a block property, and skip tables by name** | Chosen. It uses only Pebble's public interface. |

The name is a digest of the table's key hashes, because the store is given no randomness. Two tables with the same name can then share a filter.

Retry records and the pages of clients' scans are now read ahead too. That only warms the caches, and the event loop reads them again, so no answer depends on it. A scan costs up to twice the CPU for it.

## Result
With four overlapping tables, a search touched 8.0 blocks before, and touches 2.0. Three nodes with 1.4 GB each, held to 512 MiB, made 1.3 read calls for each order that was read, their sockets included (*measured* once).
[3844](3844-the-edges-targets.md) has the run at full size.
