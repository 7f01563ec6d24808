# A surge on one leader

## The problem

With [one range for each copyset](3350-one-range-and-one-leader-for-each-copyset.md), a new cell of three had a p99 of about 200 ms in its first seconds at 40,000 writes/s.
We suspected the one leader's load. But p99 was 20 to 30 ms in all half seconds except two, 4 s apart, which is how far apart the two splits were.

## The causes

- **The new side of a split waited for the store.** A leader served only once the store had its first entry. That was queued behind the split, which spills up to 32 MiB.
- **Its first campaign failed.** The pre-vote came in the frame that committed the split, so followers answered before they had the range. That cost a backoff of 15 to 30 ms (derived).
- **Three leaders took 8 s,** because the load was measured again after each of four steps.

## The fixes

| Option | Verdict |
| --- | --- |
| Start with three ranges, or three leaders | Every quiet cell would pay for them, and splits for size would still stall. |
| Give a new leader's evaluator the entries that the store lacks | More general, but the new side would also need its parent's entries and backlog. Not built. |
| **Serve once the store has the parent's writes** | Chosen. Rows and retry records are found by position alone. The fleet's own requests read the backlog, and still wait. |

Followers now answer such a pre-vote after they have applied what is committed. The planner divides the first measured load by width for the later steps.

| Three nodes on 8 cores, 40,000 writes/s for 7 s, three runs | p99, ms | Longest stall, ms |
| --- | --- | --- |
| Before (`0c540c4f`) | 586; 220; 195 | 628; 223; 180 |
| These three together (`2a3d664a`) | 22.8; 18.7; 21.6 | 34; 14; 30 |

The third leader then came after 3 s, most of it spent waiting for reports. So a node now reports five times a second at the start of a surge, which made it 1.6 to 2.4 s in three runs on a busy machine.

## What separate machines showed

Ninety nodes ran on slow virtual machines, where an event loop was full at 40,000 to 60,000 commands a second. Each fix has a test, but none was measured alone.

| Finding | Fix |
| --- | --- |
| Homes and standbys shared one range for each copyset, so half the nodes ran no commands. | A copy gets twice as many ranges. |
| A copy that split gained weight, and its replicas moved at the peak. | A table's copies are weighed together. Smaller ranges can still let an older imbalance be evened out at the peak. |
| A leader refused 80,000 calls a second and was never relieved, since it *ran* fewer than `--split-load`. | Half the load at which a node has refused clients is its limit for an hour. |
| Load was summed within a copyset, though a node may lead in several. | It is summed for the node. |
| A third of the nodes were sick at any time, and the rest were overloaded. | A node tolerates more delay while a peer is overloaded. |
| One range answered nobody in time for up to 49 s. | See [3802](3802-overload-with-paced-rounds.md). |

A node may also relieve a busy leader after half of `--steady-after`, which is 5 s once it has warmed up. We did not time that. In a quiet cell a restarted node still leads nothing, since nothing needs it to.

## Not done

A range still does not split with a backlog over 32 MiB. The split copies that in one batch, and a copy in steps would hold up the node's store for about 10 s at 2 GiB (derived). So during a long outage of its standby,
a copyset that has never split is limited to one leader. The fix is for the two sides to share the old backlog until it is trimmed.

## The default layout under faults

These drills passed once each with `--ranges-per-node=auto`, most at 500 writes/s, and most with `--split-load=100` so that ranges split meanwhile: `crash`, `partition`, `old-disk`, `bad-disk`, `power-cycle`, `rack-loss`, `slow-nodes`, `wrong-clock`, `repair`,
`reshape`, `chaos`, `churn`, `failover`, `rolling-restart`, `cell-chaos`, two scenes of `cell-drain`, `split-brain`, `metadata-down`, `region-loss`, `reseed`, `lag-limit`, `carts`, two scenes of `overload`, and `blocking-overload` at a small capacity.
`sick-node` fails before its first fault, because it waits for a chosen node to lead. So sickness is still not drilled with the default layout.
`TestNodesFailWhileTheDefaultLayoutFollowsASurge` keeps the first three in the full run.
