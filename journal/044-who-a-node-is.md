# Who a node is

## The problem
A node can come back with no disk, at another address, or twice. The obvious judge of all three is the cell group, but the
cell group may be waiting for that very node.

## No disk
| | Why not |
| --- | --- |
| It joins as a new node, and the old one is repaired | It needs a quorum, and in a cell of three nodes with one down there is none. |
| **It finds its old ID by its name, in any node's copy of the map** | Chosen. Its replicas distrust their disk anyway (see 008). |

A wiped first node often has no join address. So the steward greets silent nodes now and then, and a node in no cell
takes any member that calls it as a way in, and as a reason to refuse `cell init`.

## Another address
The map holds addresses, and changing it takes a quorum, which takes addresses. So nodes that cannot find the steward tell each
other where they and the cell group's members are. Each run of a process has a boot number, and the higher wins. That is its start
time, raised if the map has seen a later one, so a clock that goes back does no harm.

## Twice
Two processes with one ID could vote for different leaders. The newcomer therefore greets the address that the map gives its
name. An answer stops it, and a refused connection lets it in. Silence is the hard case, since a dead machine and a paused process
look the same. A newcomer with the node's disk goes ahead, because that is what moving a machine looks like. One with an empty
disk waits for `--dead-after`. An old process that wakes later sees a higher boot number in the map, and exits.

This is a guard against mistakes, not a proof: between waking and its first report, the old process can still speak.

## A power cut during founding
Founding writes an identity and creates the cell group, and either can be first. Identity first leaves a member of a cell with no
group, for ever. Group first leaves a one-voter group in a folder that may later join another cell. So the identity is written with
a mark, and founding is repeated at each start until the group holds the first map. Nobody is admitted before the mark is gone, so
repeating it can lose nothing. A test cuts the power at 22 moments in the first four seconds.

## Removal
A removed node leaves a record in the map, and its ID is never used again. Inferring removal from absence would have been wrong:
a stale steward also lacks a node that has just joined.
