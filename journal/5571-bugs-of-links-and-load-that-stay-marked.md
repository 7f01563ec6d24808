# Bugs of links and load that stay marked

We reread their earlier attempts, looking for a wrong decision that could be put right without speed work. We built nothing, and ran none of their marked tests.

| Bug | Why it stays |
| --- | --- |
| review-2501 | It is not the fault of [5563](bugs/5563-path-checks-filled-a-narrow-link.md), since its simulation has no handshakes. The bytes that delay a renewal are in the link's queue before anybody can know that it has narrowed. We have nothing to add to [the attempts that failed](bugs/2501-a-long-link-that-narrows-can-cost-a-lease.md). |
| review-1185 | In [both remaining cases](bugs/3133-dating-commands-on-a-full-socket.md), the node gets the same bytes as from a library that is about to send them again. To run those counters could apply them twice. |
| review-1500 | Part of it is a wrong decision: a new backfill's first segments are cut at 4 MiB, however slow the disks. [Smaller ones were tried](bugs/1500-an-heirs-streams-starve-its-standby.md), but the fault shows in one run of eight, so a fix needs dozens of runs on a quiet machine. The marked test also needs pages to be written once and not twice, which is speed work. |
| review-1045 | It needs fewer bytes for each range, such as one pull for all that a node leads. That is speed work. |
| review-1893, load-5 | They are misses of throughput and latency on shared cores, and can be judged only on a quiet machine. We did not look into them. |
