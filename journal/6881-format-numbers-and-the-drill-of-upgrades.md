# One list of format numbers, and the drill of upgrades

- Date: 2027-01-10. Status: current.
- Problem: sections, kinds and flags were claimed by hand, and nothing refused a number that was used twice.
  The drill of a rolling upgrade had no keepers, and its cells were mixed only by chance.

## The list

| Option | |
| --- | --- |
| Move every constant into one package | Each would leave its encoder and be exported, and the compiler would still allow two equal ones. |
| A table in the manual | Nothing would keep it true. |
| **Generate the list from the source, and pin it** | Chosen. It has 20 versions and 42 families. The test refuses equal values, shared bits, and runs of sections that overlap. A new block of flags must be added to it. |

It found no collision. A section and a flag that were made to collide were both caught.

## The drill

It already crossed a change of format: the next release is today's source with a new kind of log entry, at which today's build halts.
No released program can stand in for that, because protocol 14 is the first from which an upgrade rolls. The drill now also requires that:

- every cell, and the directory, runs both builds during the failover;
- the lost home is first cut from its standby, and acknowledges a waiting write after that;
- every durable order and waiting write is read back, and the stock balances;
- every node of the cells applies an entry of the new kind after the upgrade is finalized.

It passed ten times running, on ten new seeds and four shared cores, with no failure before those. Each run took 116 to 290 s, and the failover took 10.2 to 12.0 s.

## What remains

- The ten runs came before the last changes for speed. Repeat them on the release.
- The drill does not prove that the write after the cut was confirmed by the keeper, since a stream soon goes round a cut link. No planted bug of keepers was tried with it.
- Only a format within a cell changes. No stream, keeper's log or directory record does.
- The list lacks bits that an encoder writes as bare numbers, as in heartbeats, and names that are strings. The pinned samples cover those.
  A new family of kinds, unlike one of flags, is listed only if its author adds it.
- The reader of a keeper's log ignores a flag that it does not know, where other readers refuse one.
