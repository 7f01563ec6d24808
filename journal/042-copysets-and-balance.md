# Copysets, balance and the brake

> **Superseded in part.** [3350](3350-one-range-and-one-leader-for-each-copyset.md) changed how many ranges a table has.

## The problem
A node pays for each peer: a connection, beats, and smaller batches. The prototypes gained 5 to 50% from fixed triples of
nodes over random placement. But nodes come and go, and their number is rarely a multiple of three.

## Options
| | |
| --- | --- |
| Random, with one replica in each domain | 38 nodes in 5 domains, 76 ranges: 75 copysets, and 9.9 peers a node (the mean of 100 draws). |
| A list of copysets computed from the list of nodes | One node joining changes the list, and so moves data all over the cell. |
| **Deal disjoint copysets when a table is made; afterwards prefer nodes that are peers already** | Chosen. The same cell: 19 copysets, 2.7 peers. With 30 nodes: 10 and 2.0. |

The two nodes left over from 38 are the price. They borrow a third from several sets, and the worst has 9 peers. Giving them
one fixed partner would double that partner's load (derived), and the busiest node sets a cell's rate.

Nothing pulls scattered replicas back into tidy sets, so peers will creep up over many repairs. We have not measured how fast.

A node leads two ranges of a table, not one, so that its two peers can share its load when it fails. That is reasoning; we did
not compare the two.

## Balance that ends
A replica or a leader moves only from a node to one that has at least two fewer. That lowers the sum of the squares, so
balancing ends and never undoes itself, with no thresholds to tune. A new table is run through the same rule in memory, so
there is nothing left to move once it exists; a property test checks this.

We guessed that single hand-overs would be enough for leaders. After growing from 3 nodes to 12, one node led a single
range and another led three, and no one hand-over could help. The planner now looks for a chain of them.

Counts, not bytes or load, are what is evened out. Keys are hashed, and ranges split when large or hot, so counts stand in
for both. They are also the only one of the three that a pause cannot change.

## The brake
When many nodes vanish together the cause is rarely their disks, and the survivors are already carrying their load. Stopping
repair at some small share is the usual answer, but one domain of five is 20%, and one node of four is 25%, and both must be
repaired. So there are two levels: a quarter of the budget above a tenth, and none above half. The override is `node drain`,
which exists anyway.

On 15 real nodes in 5 domains at 8,000 writes/s, a domain's 84 MB were rebuilt one replica at a time in about 11 s.

## The cell group
We first wrote that five voters with two dead are no worse than three, and so shrank the group only for a drain. A real-process
test on five nodes then waited for ever for a dead node to be emptied. The claim was also false: three of five can lose
nothing more, and three of three can lose one. The group now goes back to three when a dead voter cannot be replaced.
