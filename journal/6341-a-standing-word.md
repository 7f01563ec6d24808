# A standing word that no disk is put back

- Bug: records-6
- Status: built, and extended by [8010](8010-a-standing-word-beside-other-faults.md). **No independent test has attacked it.**
- Tests: `TestModel` in `internal/replication/rejoin`, `standingword_test.go` in `internal/lab/sim` and `internal/control/controller`, and `TestAStandingWordOpens...` in `cmd/cellstone`

## The problem

After a power cut that one voter does not survive, the nodes lack one fact: that nobody restored a disk ([5362](5362-a-power-cut-that-one-voter-does-not-survive.md)). `node vouch` supplies it, but somebody must be awake.
`cell policy --not-restored --for D` supplies it in advance.

## The rule

Each cell and the directory keep the word in their own map. A node copies it to a file once all its replicas have caught up. A later process that finds the file vouches if some replica has waited 10 s for a silent peer,
and most of the wall clocks of the node and its peers are inside the word. In a fleet, a node of another cell must agree, and none that answers may be past the end.

The vouch is the one that `node vouch` makes. So a longer log among those who answer still wins, and the range stays cold until its marks and its standby have been checked.

## What the model says

It has three nodes, two entries and two bad disks in turn, and the real `Inquiry` and `WordHolder`. Disks are restored before the word and after its end, and emptied or damaged at any time.

| Rule | Result |
| --- | --- |
| The rule above, with one wrong clock | Safe, in 317,286 states for a range and 323,040 for the metadata range |
| A node saves the word before it has caught up, as it would if it went by its copy of the map | Lost. The word says nothing of a restore just before it. |
| A node that finds its disk damaged only declines to vouch | Lost, if its next process no longer knows. So it erases the word before it writes anything else. |
| A withdrawal permits a restore | Lost. The copy has not heard of it. |
| A node goes by its own clock | Lost. A restored machine may have its old time. |
| Most of the cell's clocks go back | Lost in a cell that stands alone, which is now among the assumptions. Safe if another cell with the right time answers. |

The model has no moves, no five voters and no trusts. It takes on trust that a node can tell when it has caught up.

## Choices

| Question | Choice |
| --- | --- |
| Go by the cell time? | No. A node that starts takes that from a majority of the clocks that it can reach, which may be two. The word counts silent peers against itself. |
| Use the questions by which cells already check their time? | No. Only leaders answer those, and only the directory's leader knows the cells. A fleet that lost a voter of each cell would wait for ever. So the word names nodes of up to four other cells, and any node answers. |
| Vouch at once? | No. A peer that is only slow to start also covers a false word, and damage that looks like a torn write. |
| Have the directory run `cell adopt --not-restored` too (records-12)? | Not built. After a power cut of two cells, the first one back would give up a standby that is a minute behind it, at the cost of a backfill of hours. |

## Results

The script of records-6 kills a cell of nine real processes, and restarts all but one voter of the metadata range. With a word given first, its keys were served 12, 11 and 12 s after the restart, on four cores of a busy machine and with no load.
The target was 30 s. Without a word the cell stays closed, so records-6 stays among the known issues. No code was added to the path of a write.

Five faults were planted, and each fails a story: never vouching, saving the word early, keeping it on a damaged disk, going by one clock, and asking no other cell.
The last at first survived. Its story always had another cell that said that the word had ended, and so never showed that silence is not consent.

## What remains

- records-12 is as it was: a cold home still waits for a silent standby, and a cold directory for a silent cell. The word shows that a home lacks nothing, so it might open in the same epoch.
  A false word would then give that epoch two histories. Try that in `lab/restoremodel` first.
- A node that cannot hear over half of its peers does not vouch, even if each of its ranges has a majority. That can happen when a whole rack stays dark and the racks are uneven.
- A majority that `node trust` gave up, and that is started again, no longer needs its third peer to go on. It was already assumed to stay off.
- A cell that joins later has no word until it is given again. The nodes that a word names are not updated.
- The other random searches give no word, and no drill or scene of the checker does. In the simulation, other cells' times arrive at once, whatever is cut.
