# What the drills of overload found

The drills were written apart from the servers' admission. Every run was on 12 cores of a 32-core virtual machine whose other 20 were
heavily loaded, most with their disks in memory, and each was made once. They show large effects, and nothing small. No run gave a wrong
answer or lost a write.

## Fixed

| Found | How it showed | Fix |
| --- | --- | --- |
| Batches that were late were made smaller, which made them later. | At five times its capacity a cell completed 35% of it. With the least batch raised from 8 to 64, 82% where it had been 53%. In `stampede` [admission did worse than none](263-with-the-protections-off.md). | At least 64. At 512 it completed 123%, with p99 of a second. |
| A connection paused for 1 ms after each frame with a refusal, even with more waiting. | The backlog stood in the sockets: 90,000 writes a second ended unknown, and p99 was 1 s. | It pauses only when it has caught up. |
| A growing queue was given the same 200 ms as a burst. | p99 was 311 ms in the first second of a surge, and 70 ms after. | A queue that grows for three glances of 25 ms, while it is being served, stands at once. A stall does not look like that. |
| Seeds ran at full speed from the moment of a promotion. | The heirs served 54 to 70% of their own traffic, and 4% of what they had adopted. | Pages start small, and halve while either end is crowded. |
| Then seeds never ended. | None of six in 75 s: the spans grew faster than the slowest pace. | A seed keeps to twice the pace of its span's writes. |
| A seed older than 15 s was thrown away by any election of its standby's envoy. | "seed given up" half a second after a rack went dark. | The directory remembers that the copy was placed. |
| The drill itself saw no deaths once a cell was lost. | It ignored a status unless every cell had a quorum. We noticed only because a later scene hung on the same test. | It takes each cell's word. |

## One thread is not enough

With jobs added to the drills, cells held an election every few seconds: 270 in a minute, where there had been none. We suspected the
tasks' cgroups, and then the kernel's scheduler. Turning cgroups off changed nothing, a sleeper on the same cores woke on time, and the
nodes' threads were running throughout. The cause was arithmetic. Two batch nodes more in each cell had taken each node's share of
`GOMAXPROCS` from 2 to 1, and a node with one thread stalls for 300 to 900 ms under load. We did not trace why. Nodes whose cores are
fixed now get at least two.

## Open

- **Reading ahead hides the queue.** Rows are fetched on the connection's goroutine, before admission can see a delay. At five times
  the capacity, on two cores, p99 of the first second was 360 ms with it and 164 ms without, and the cell completed 55,000 and 70,000
  writes a second. It may well pay on many cores, so it stays until that is measured.
- **Each node judges adopted traffic alone.** With half the fleet lost, one lost cell was served 5,900 writes a second and the other
  240, while the heirs refused a third of their own. We think that nodes which lead few of their cell's own ranges see no harm.
- **Relief waits behind new standbys.** When a region returned, the heirs' seeds were all taken by copies into each other. The first
  span went back after 65 s.
- **A greedy table is not yet held to its share** on a small cell: the others kept 73% of their traffic.
