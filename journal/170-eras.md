# Eras: outranking what one cell alone remembers

> **Superseded in part.** Since [3090](3090-whom-a-cold-directory-waits-for.md), a restarted directory waits for failed cells too.

**The problem.** [142](142-a-bystander-remembers.md) left a hole. A restored directory does not wait for a cell that has been failed
over. If that cell is alive, and alone knows the last decision, its record wins the merge when it returns. A story lost an
acknowledged write that way, with no failover of its span. Two more brought a forgotten epoch back: a promotion, and a move whose
only witness was failed over *after* the restore.

While we listed what a failover may assume, we found a fourth. A standby is replaced while it is cut off. The directory is restored, and
hears only that standby. A failover promotes it, and the real standby goes on renewing the home. The story had two homes within 0.6 s.

| Option | Against |
| --- | --- |
| Wait for failed cells too | A cell lost long ago needs an operator after every restart, who will vouch for it unthinkingly. |
| Tell a failed cell only what another has stored | It does nothing for a cell that is failed over after the restore. |
| Store each decision in two cells before it takes effect | One more round trip inside every move's stall, which was already up to 0.85 s of the 1 s allowed. |
| Jump the revisions after a restart | A forgotten epoch still outranks them. |
| Rank records by the run of the directory that made them | Not enough: the forgotten record can reach the heir just before the one that outranks it, and a promoted heir needs no lease. |
| **That, and cells take news only from those whom this run has heard** | Chosen. |

It is the first phase of Paxos, with the era as the ballot. A cell counts as heard only once it has stored the era, which is its
promise. From then on a forgotten record can come back only through the directory, which either has not decided anything in its
place, and takes it, or has, and outranks it. The fourth hole needed only a refusal: a home that has not been heard is failed over
only when every other cell has been.

The era sits in the high bits of a span's revision, so ranges' roles and leases needed no new field. It has a salt, since two
restores of one disk would otherwise count to the same number. It costs one more report for each cell after a restart: in the
stories, a new cell's first seed starts at 0.4 s, and started at 0.2 s.

## What outranking breaks
Before, a forgotten promotion that had really served won in the end, and the other home became a remnant. Now it loses, and its cell
would have deleted the copy, with acknowledged writes, in silence. So an envoy keeps any record that made it a home and that a later
era strands. It retires the copy at once, and the directory then lists it as a remnant. Such a home may have had no follower, and so
no outbox; its salvage lists rows.

## What is impossible
If every cell that knows of a decision is out of reach, and they are serving under it, the directory sees just what it would see had
they died before it was made. It can wait for ever, or let an operator choose. A majority of cells as witnesses would decide it, but a
fleet of two could then never fail over.

## Seeds
400 seeds of the fleet passed, with 284 restores of the directory. We then added a fault that restores it just as a span changes, while
a cell is cut off, and 400 more passed, with 378. As in 142, no random seed had found any of these holes: only stories did.
