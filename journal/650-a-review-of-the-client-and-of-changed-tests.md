# A review of the new client, and of changed tests

2027-01-01. Status: done. The reviewer wrote none of the code or tests in question. The code reviewed is that of `83d66c7`.

```sh
go test ./client -run 'DeadCellFails|BrieflySlow|ShareOneLimit|StartedWithoutARoute'
go test -race ./client -run RaceWithRouteChanges -count 20 -cpu 1,2,5
go test ./internal/lab/check/history -run TestEachCheckBetweenCellsCanFail
go test ./internal/lab/sim -run 'OnlyUntilAnotherNodeIsFit|BothSidesOfTheSizeLimit'
```

**We found no wrong answer or false outcome in the client of [610](610-a-client-for-blocking-callers.md).** We found three cases in which one
range's trouble reached other ranges, and five tests or checks that were looser than they should be. All are fixed.

## The client
Every figure here is *measured*, in simulated time against scripted nodes.

| Fault | Before | After |
| --- | --- | --- |
| A range answers in 200 ms, and a dead cell holds 16,384 of the client's calls. The slow range has about 200. | The client refused 1,400 of its 2,000 calls. | None |
| A range is slow for half a second, while another is overloaded. It then stayed congested for as long as that overload lasted. | The client refused 1,317 of its 3,000 calls. | None |
| Calls that started before their route was known were never charged to their range. The old client did charge them. | A stuck range held 75% of `MaxPendingBytes`. | Half, as `Config` promises |

The first two have one cause. The limit of [611](611-a-client-that-is-offered-too-much.md) counted the whole client's calls, but the range
that refused a call need not have been the one that held them.

| Option | |
| --- | --- |
| Give each range the whole limit | Built as a mutant. Two congested ranges of one node then had 26,386 calls pending, and more ranges would have more. |
| Count only the calls of congested ranges | *Not built.* It fixes the first fault, but not the second, in which both ranges are congested. |
| **Congested ranges get equal shares, and one below its share refuses nothing** | Chosen. With one congested range, or with equal ones, the limit is as before. |

The overload figures of 611 were not measured again after this change.

For the third fault, a call's charge now moves with the call. An election moves nothing, because the new queue keeps the old one's account.

**What held.** We read the paths for outcomes, request IDs, callbacks, cancellation, pooled buffers, timers, lock order and `Close`, and compared the
handling of answers and watermarks with the old client's. The test on real threads passed 60 times with the race detector, on 1, 2 and 5 processors.
In 3,000 random series of 40 route changes, the list of queues always equaled one that was built afresh. That check was not kept.

We guessed that a client which connects lazily would be slow to report a revoked token, since it waits for every known node to reject it. With six
nodes it took 0.8 s, and the old client 0.5 s, in one run each. In a large fleet, calls will wait for their deadlines instead (*derived*). We left that alone.

## Are the changed tests as strict?
| Change | Verdict |
| --- | --- |
| `9d8f391`: a retried failover's reply | Stricter than before, but **not as strict as the check of a first reply.** A retry that was sent after the promotion could excuse any loss by allowing it. Two such records passed. Only requests that can have made the promotion now count. |
| `317f58c`: the record marks hasty calls | As strict. No check in the repository reads the mark, and it is set from the call's timeout, never from its outcome. |
| `afca866`: a wrong clock may go on leading | Legitimate, but it was incomplete and untested. See below. |
| `d810aa6`: each run ends with a request that is too large | No check of the system changed. But **`TestSeeds` no longer showed that a random request is ever too large.** A test of the generator now does. |
| `d449857`: a slowdown is made worse while the status does not name its node | **Weaker.** A status that left out every mild sickness would have passed. The slowdown is now made worse at that step only if the node itself does not report the sickness. |
| `e0c2f77`: exit helpers are counted apart | As strict for nodes. A helper exists in order to outlive a killed node, so the test has to wait for it. |
| `de46ada`: the test of frame memory | Stricter about time, and it covers more. But **it no longer required that all memory be released,** and a leak of one byte for each frame passed. That mutant now fails. |
| `TestAStandingQueueIsCutShortThoughNoNodeRefusesAnything` | Its draft was never committed, so we judged it by mutants. It fails with no limit, and with a limit of 16. |
| `TestLostReplyIsUnknownAndItsIDSettlesIt` | As strict. The time is still exact, and a new test keeps the old expectation for `Start`. |
| `TestIdleClientSetsNoTimerAndKeepsNoRequest` | **Slightly weaker.** It had stopped counting pending calls, and passed with no table. Both are restored. |
| The test of `version` | It compares with `wire.ClientVersion` where it had a number. It still shows that the command prints the protocol, and no longer notices a change of version. We left it. |
| Every other changed test since `main` | As strict, by reading. The client's renamed constants kept their values, except that suspicion begins after 25 ms and not 60, which has a test of its own. |

**The wrong clock.** The requirement is that a node with a wrong clock "stops leading". With that one fault, it does. The exception needs further
faults that leave no replica fit to lead. The node must then lead if the others are dead or behind, or a range that has its majority would not serve. If their disks are
full, a transfer is possible but gains nothing, because a leader dates by the cell time and not by its own clock. So this is a real exception to the
requirement's words, and not to its purpose. The promise named only unfit nodes, and now names each case. A new story checks that such a leader
expires no key early, and hands over as soon as one other node has room.
