# A fleet from one description

## The problem
Three regions took 18 configuration files written by hand, each with the directory's nine addresses in it, and then five commands.
The festival needs 99 nodes, and later 1,035. A wrong `join` or `region` in one file shows only in that machine's log.

## Options
| Option | Verdict |
| --- | --- |
| Every node reads the description, as in `node run --fleet FILE --name NAME` | One file for all, but the secrets still differ by machine, and the node gets a second format for its settings. |
| The command also copies files and starts nodes over SSH | Operators already have a tool for that, and ours could not be tested without machines. The guide has a loop of three lines. |
| **Write each node's ordinary `node.yaml`, and found the fleet with a second command** | Chosen. The node is unchanged, and a fleet that was set up by hand is no different. |

## Decisions
- **Names are written out.** A name that came from a place in a list would change when a machine is taken out, and a node's disk belongs to its name.
- **The folder records which cells were founded.** `cell init` founds a cell if no node knows of one. A command that is run again and again must not do that,
  or a cell that lost its disks would come back empty. Local fleets already kept such a list, and now use the same code.
- **The directory is founded last,** once every cell has all its nodes. It lays the default table out 5 s after the last cell has registered. The old guide founded it first,
  so a slow typist got a table in one cell, which balancing then had to move.
- **The admin's token is stored in the folder.** `init` stores it nowhere, but then a repeat must make another, which running signers do not know.
  The folder holds the authority's key, so it was as secret as that token already.
