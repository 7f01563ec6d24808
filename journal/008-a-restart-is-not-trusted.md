# A restart is not trusted

## The problem
A node may come back with an empty disk, or a whole old copy, and is not told. A and B acknowledge a write while C lags;
B is restored from yesterday; A is cut off. B and C are a majority, and the write is gone. The Raft library either
panics or, worse, does not.

## Options
| | Why not |
| --- | --- |
| A boot counter that peers remember | It misses a copy taken during the run that has just ended. |
| Always come back as a new replica | A snapshot for every restart, and a cell that lost all its power never starts again. |
| Stay mute until a leader has caught us up | The same deadlock: after a full restart nobody can elect that leader. |
| **Ask the peers for a floor** | Chosen. |

A restarted replica asks for each peer's term and last entry. When enough have answered to meet every majority that it
was part of, it takes the highest term, and votes only for a log that is at least the highest that it was shown.
After a full restart everyone asks everyone, and the longest log wins as usual.

## What it costs
With three replicas, "enough" is both peers. If one is dead and another restarts, the range waits, though a majority is
up. No protocol can avoid that: the two that are up cannot tell this from the story above. Status names the node that is
waited for, and `cellstone node trust` overrides it. With five replicas, three of the four peers will do.

## What the first design missed
- **Old messages outlive their sender.** With five replicas, a peer that was not asked may hold a vote or an acknowledgment
  from the earlier life, and use it later. So when not everyone answers, the witnesses first move to the next term, which
  costs an election. And that is only enough if no candidate can be further ahead than that, so a replica grants a pre-vote
  only from the term just before.
- **An old disk has an old list of members,** all of whom may have left. Witnesses report the changes in their logs, applied
  or not, and nodes keep a tombstone for a replica that they dropped.
- **A heartbeat commits entries.** The leader believes that we still have what we acknowledged, and an old disk may have
  *other* entries at those indexes. Hiding the library's panic would not have been enough. The commit index is now ignored
  unless our last entry is from the leader's term.
- **The leader never forgets an acknowledgment within a term,** so it would never resend what was lost. It now notices a
  rejection that contradicts one, and starts a new term.
- **A split must not wait for all three.** The right side is a new Raft group, but it needs no inquiry if its split was
  committed after the parent's restart.
- **Passing floors on can deadlock.** Two replicas can each wait for an entry that a third once showed them and then lost.
  A witness reports only what it has synced, and a later round of answers may lower the floor.

## Founding
A first node that founds a cell when it finds its disk empty founds a second one when it is wiped. So no node founds a cell
unasked: `cellstone cell init` does, once.

## What it assumes
At most f of a range's 2f+1 replicas have an old, empty or damaged disk at a time, until they have caught up. If every
copy is rolled back together, nothing in the cell can tell.

## Found later
Journals 070 and 050 onward have the bugs that a review and the simulation found in this protocol. One fix was itself a bug. A range
can exist on only one of its three nodes without any fault beyond the limit: one node slept through its split, and another
was wiped. So the survivor was allowed to copy itself to the others. But that looks just like two wiped disks and a
survivor that lags, which then served old data without a word. Now a node asks for such a copy only if it can show that it
never held the range: its disk has, at some time, had everything that the map placed on it.
