# Soak tests of earlier commits

These results were in docs/promises/README.md, which describes only the present system. They are listed from the latest to the earliest.

`scripts/soak --only simulations` ran 6,482 new seeds on four recent commits, and none failed: 946 at `b9faf14`, 627 at `6a4a501`, 1,798 at `90704be` and 3,111 at `8b2d162`.
A few fixes came after those.

Before that, it ran 10,714 new seeds on the code of commit `179826e`. None gave a wrong answer. Two failed to make progress in time, because
a stream was short of memory. Both causes are fixed ([761](bugs/761-a-broken-stream-kept-its-memory.md),
[762](bugs/762-a-receiver-short-of-memory-crawled.md)), and both seeds pass.

**The last check on separate machines had one failure:** an overloaded node with a full disk ended 29 calls
as `overloaded` or `timeout` ([595](595-the-promises-on-separate-machines.md#run-6-an-overloaded-node-on-a-full-disk)).
Writes now give way to reads there ([1107](bugs/1107-refused-writes-crowded-out-reads.md)). That was tested on one machine only.

An earlier soak test ran 24,300 new seeds at commit `839b54a`, on twelve machines. None failed.

| Simulation | Seeds |
| --- | --- |
| A cell | 13,410 |
| A cell with slow machines | 4,570 |
| A fleet | 1,816 |
| A cell with jobs | 3,608 |
| A fleet with jobs | 896 |

The run before it had four failures in 20,712 seeds. [Their two causes](bugs/599-what-the-last-soak-found.md) are fixed in that commit.
At the earlier commit `d711d9c`, `scripts/soak --only drills` played 102 scenarios on new seeds, and all passed. There was no time for the other 49.

## 11,436 seeds at `73966f1`

This run came after all those above. `scripts/soak --only simulations` ran for 52 minutes from seed 559988767388, on a busy machine. Five seeds failed.

| Simulation | Seed | What it was |
| --- | --- | --- |
| A cell with jobs | 559988768754 | A bug: [2360](bugs/2360-a-refilled-replica-caught-up-only-in-memory.md). |
| A cell | 559988773545 | A bug: [2361](bugs/2361-a-learner-was-dropped-while-its-snapshot-was-installed.md). |
| A cell | 559988777746 | A false alarm, described below. |
| A cell | 559988778358 | The search for a linearization ran out of its minute. |
| A cell with slow machines | 559988776971 | The same. |

The last two were run once more with a limit of 12 minutes, to get a verdict, and both histories are linearizable. The limit in the test is unchanged, so those seeds can still fail on a busy machine.

The false alarm said that a write was answered when only its leader had synced it. The checker looks for a write's bytes in what each node syncs. A follower did sync them, but the simulation had just flipped a bit in them.
The simulated disk now shows the checker the bytes as they were written, and still stores the damaged ones. With only that change, the seed passes at `73966f1`. A write that is not synced is shown to nobody, as before.

The soak test lacked the generators of restored, old and empty disks. A seed of one of those showed [2362](bugs/2362-an-old-home-that-never-pulled-was-freed.md), and it now runs all five.

### Review of that change

An independent review read it. The checker is shown the same extents at the same moments as before, and only if their sync succeeded. Only the simulation's own flips are undone, so bytes that a node has damaged or never written are still missed.
A reader of the file still gets the damage. The planted bug `early-ack` is still caught, by seed 2.

## A late answer of a frozen node, at `55bf2f7`

`TestRecoverySeeds` failed with seed 7109000057: "loss understated". A leader ran a write at 7.92 s under a valid lease, and was frozen with both its clocks before its followers' acknowledgments arrived.
The next leader answered a retry of that write at 11.98 s. The frozen node woke at 25.43 s, read the acknowledgments, which were queued ahead of any news of the time, and answered too. The checker took that for the end of the run of lost writes.

An independent review found that the checker was wrong. The write was committed and acknowledged within the stated loss. A freeze can also begin between a node's last check and its sending, so no node can prevent such an answer, and a client cannot tell it from one that the network delayed.
P7 speaks only of calls that are sent later, and the check with real processes measures a loss up to when the last lost write was sent.

The checker now dates an answer by an earlier one only if all of these hold:

- The node was frozen with both its clocks between the request's arrival and its answer.
- The same home, in the same epoch, had answered a retry with the same version.

Every other answer is dated as before. That includes those of a paused node, of one whose wall clock ran on, and of a request that a node takes after it has woken. A frozen node's answer that no retry preceded could still raise this false alarm.
`TestALateAnswerLengthensALossUnlessItWasFrozenAndARetryWasAnswered` covers the rule. The seed passes with it at `6787e86`.

An independent review read this correction, and accepted it.

## 2,430 seeds at `55bf2f7`

Nine of the generators, with those five, ran for 25 minutes from seed 7101000000. Only one batch of ten failed, at the seed 7109000057 of `TestRecoverySeeds`. That was the false alarm about a late answer which this entry describes.

## 11,010 seeds at `fa08224a`

`scripts/soak --only simulations` ran all eleven generators for 48 minutes from seed 291191269764, on a busy machine. Two seeds failed, and both still fail at that commit. Their traces were read, and neither the tests nor the system were changed.

| Simulation | Seed | What it was |
| --- | --- | --- |
| `TestRecoverySeeds` | 291191271800 | "Loss understated". It is the false alarm that the correction above leaves: a frozen node's answer that no retry preceded. |
| `TestReplacementSeeds` | 291191277377 | A range did not finish a move. The generator had given it more empty disks than the promises assume. |

In the first, a leader ran a write at 6.376 s under a valid lease, and was frozen with both its clocks 1.4 ms later. Its cell was failed over. It woke at 16.569 s and answered. The write was sent well within the stated loss, but the checker dates it by the answer.

In the second, n2 had lost its store when n4's machine was replaced. The generator allowed that, because the two nodes shared no range. But the old machine of n4 ran on, and became an incoming voter of a range of n2's before its peers heard of its replacement.
So two of that range's three new voters were empty at once. The range then waits for `node trust`, as it must, and this generator trusts nobody. No check of the data had failed by then.

A soak test can therefore raise either alarm again. Each came once in these seeds.
