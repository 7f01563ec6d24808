# The node and replication of two lines

## The problem

One line had a round of fixes, and the other a cheaper event loop and new features. Journal 6100 joined them. In the node and in replication, about 35 files conflicted, and those were the easy part:
the faults were in new code that merged cleanly and went round a fix. We read both lines' changes side by side, and asked of each fix which new path it did not cover.

| Fix | The new path | Now | Test |
| --- | --- | --- | --- |
| Waiting writes have their own share of memory ([5320](bugs/5320-slow-writes-wait-for-their-deadlines.md)) | A table can make every write wait, which was decided after admission. With a cut standby, 262 of 400 writes were refused, and so was a read. | `Submit` asks the table too. | `TestStoryWritesThatWaitByTheirTablesPolicyKeepToTheirShareOfMemory` |
| A store with a bad sector is set aside | Retry files are in a subfolder. Only the first failed read was kept, and the node may survive that one. | Any depth counts, and 16 files are remembered. | `TestAReadThatFailedOnceDoesNotHideALaterBadSector` |
| Requests are counted before the clocks are read | The intake had moved. | The turn counts, and passes the count. | `TestNoRequestIsJudgedByATimeFromBeforeItArrived` |
| A planned stop leaves a seal | The loop now sleeps in `epoll`, and the seal did not wake it. | Every event goes through `postWithin` or `offer`. | `TestASealWakesAnIdleLoop` |
| A fleet's restore is claimed in its map | A drop read the old row. | It asks for the claim. | `TestATableIsNotDroppedWhileItsFleetIsBeingRestored` |
| Schedulers know of revocations | Their constructor had moved. | It is passed. The node's tests of tokens had not noticed. | `TestASchedulerInAFleetIsGivenEveryFieldOfItsConfig` |
| Redis refuses what waited behind an unknown command ([5013](bugs/5013-behind-an-unknown-take.md)) | Cart commands pass through no lane. | Those whose bytes had arrived are refused. | `TestWhatWaitedBehindAnUnknownCartCommandIsRefused` |

The first draft of the last test passed without the fix. It lost an answer until the timeout, and the rule for stalls already refuses what was sent before one. The gap is only an early doubt:
an interrupted attempt, and then a final error. We mark the position in the socket, and not a time, because dates are coarse, and would refuse a client that had waited for its reply.

## Copies in pieces had never met a trust

No simulation played both. We played the stories of trusts with every copy in pieces, on four seeds each. Of 69, 65 passed, one did not finish, and three failed.

One was a bug. A node keeps a frozen replica for a minute, even after it has left the range. A leader offered any frozen replica whose index was at least that of its term's first entry, which shows the term only within one history.
After a trust, a former member led the range and offered rows of the history that had been given up. The receiver installed them, was erased as diverged, and then got no offer at all. An offer now needs the leader's own term,
and a receiver drops an assembly for an offer from after a trust. We did not also forget frozen replicas at every erasure: a node that has just left a range is a good source for its successor.

The second is a race that has nothing to do with pieces, by its trace. A voter missed an adopted learner's announcements for 140 ms, and the controller stopped it first. It saved its checkpoint, so it is safe, and we left it.
In the third, the checker compared an adopted copy with a later trust's history at the same index, which the freeze entry had made coincide. Both replicas of the adopted history had saved checkpoints. We read only its trace.

## Paced rounds stay

They cost a median of up to 10 ms from about 1,000 requests a second at a leader, and save most of the CPU ([3300](3300-paced-rounds.md)). One run on a busy host, at 5,000 to 6,000 writes a second on three nodes, gave p99 of 24 ms on 0.9 cores,
where 8defe093 gave 14 ms on 2.3. `--no-paced-rounds` turns them off, except on a node that is refusing clients, where fewer rounds are what lets it catch up. We did not measure the flag.

## DNS

RFC 8020 lets a resolver take `NXDOMAIN` for `eu.job` to mean that `shop.eu.job` does not exist.

| Option | Verdict |
| --- | --- |
| Never answer `NXDOMAIN` | No. Some resolvers then stop trying their search domains. |
| List every job on a miss | No. DNS has no tokens, and a list is large. |
| Let each scheduler ignore case by itself | No. Two cells could answer for `shop` and `Shop`, and mix their tasks. |
| **On a miss, ask every scheduler for the name's kin** | Chosen. It is one more call for each unknown name, and those are limited to 50 a second. |

## A check of request ids

The client of 8defe093 added to counters with own and dated ids, and repeated earlier requests at random. The fleet began on 8defe093, and was upgraded under load. Four times, a node was then wiped,
the whole cell was killed, and a node was paused. Every repeat had to get its first answer, or for an expired dated id, an error. Every counter had to equal its number of requests.

| Run | Requests | Repeats with the first answer | Expired, and not applied | Wrong |
| --- | --- | --- | --- | --- |
| Ranges of 57 MiB, and a split | 125,429 | 233,278 | 16,904 | 0 |
| Small values, with up to 55 retry files | 680,927 | 1,184,440 | 173,561 | 0 |
| Three cells, and a drain | 78,629 | 138,182 | 18,771 | 0 |

The first run made no retry file, which is why there was a second. A kill loses no unsynced write, so this is not a test of power cuts.

## What remains

- Paced rounds have not been compared with 8defe093 on a quiet machine. If p99 misses 20 ms there, `latencyBudget` is the number to lower.
- Only one story plays pieces across a trust. The random searches of recoveries should also choose pieces.
- The script of core-5 needs `--ranges-per-node`, since it waits for a node to lead two ranges.
