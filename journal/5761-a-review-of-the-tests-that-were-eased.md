# A review of the tests that were eased after they failed

An independent reading of the journal listed these. This review is by somebody who wrote none of them. It read each test as it is now, beside the entry that changed it.
"As strict" means that no behavior which the old test rightly forbade passes the new one.

| Change | Verdict | Why |
| --- | --- | --- |
| Fourteen stories and two drills demand that a cold range refuses ([3002](3002-stories-that-demanded-service-from-a-cold-range.md), [3070](3070-a-home-that-is-behind-stays-closed.md)) | As strict about answers. Less so about service, by design. | The old stories required a restored home to acknowledge writes, which was the bug. `mustStayClosed` requires three kinds of refusal for 10 s each, and every run ends with a write to each span. A restart looks like a restore, so the outages that this costs are marked bugs: records-6 and records-12. For the drills we rely on [3190](3190-a-review-of-the-replaced-tests.md). |
| Stories gained a `vouch` or `--others-stopped` ([3092](3092-stories-of-a-restored-directory.md)) | As strict | `mustWaitFor` first requires the refusal, an unchanged map and the advice. The vouch then leads to the old scene and its checks. |
| Nodes restart in turn, or are handed a confirmed map ([721](bugs/721-old-disks-of-a-voter-and-a-former-voter.md)) | As strict, but for the case that 721 proves impossible | The story of a stream still runs both ways. The story of ranges also restarts them together, and requires a leader that refuses. The story of the cell time checks that a leader was elected, so the map that it is handed removes only another reason to refuse. |
| `...PartlyWentBackToBeingAHomeCanStillTakeOver` keeps a copy of each range of streams ([3170](3170-a-review-of-the-rules-for-restores.md)) | As strict | The old scene destroyed every copy of one range by accident, and then required it to serve. The trust, the failover and the checks are the same. |
| `task-failover` and `cell-jobs` were accepted with five minutes of patience ([3110](3110-a-job-shard-waits-after-a-cold-start.md)) | No test was changed | The tests have had five minutes since their first commit. The runs that failed were made by hand, with the command's two. See below. |
| The runner's share of cores fell to 60% ([3060](3060-one-queue-for-all-tests.md)) | As strict | It changes no test's load, limit or check. |
| The checker excuses a frozen node's late answer ([1840](1840-soak-tests-of-earlier-commits.md)) | As strict | It needs both a freeze of both clocks during the request, and an earlier answer to a retry, which is itself held to the stated loss. A test shows that either alone is not excused. |
| A standby's expiry dates may differ ([820](bugs/820-dated-expiries-after-clocks-were-ahead.md)) | As strict, since a later change | 820 allowed any difference in some runs. `sameRow` now allows only the lead that the range had when it sent that very row, and its test refuses an error of 2 ms. |
| P17's test allows one late round of three ([1501](bugs/1501-the-stampede-drill-checks-its-premise.md)) | Never eased, but weaker than the promise | It was new, and replaced no test. It misses a bug that delays one failover in three. With real clocks, a stricter rule would fail on any hiccup of the machine. P17 says that the test goes by most rounds. |
| The stampede may lower its peak (1501) | As strict | The old drill could not fail for a starved neighbor at all. Only the neighbors' own peak is lowered, which P16 assumes to fit. That is reported as a miss, and the fleet must still settle under the planned peak. It has still not been run at full size. |
| `lag-limit` leaves out large requests and backups ([563](bugs/563-a-large-entry-on-a-narrow-link.md)) | As strict | It keeps all the load that it had before those were added. Its link would need minutes for them, so a table with a lag limit must refuse. `backlog` and `reseed` send them through the same cap. |
| Most large drills have no race detector ([572](572-restoring-weakened-tests.md)) | **Weaker, and not restored** | A race that only those drills reach is missed in CI. With the detector they starve, and would pass only on a quiet machine. `cell-chaos` and `zombie-task` keep it, and `scripts/test race` runs them all with it. |

## The two stalls

Their causes are still not proven. Both came on four cores of a machine whose load was 150 to 800, and their logs are gone.

- **`task-failover`.** Its scene `scheduler` passed in 30 s with the seed that failed, on two cores, at the command's own load and patience. That scene kills the next voter as soon as the last one is live and the ranges serve, and does not wait until it has rejoined.
  If it has not, their common ranges wait for the dead node, which the scene restarts only after a job has run. That fits what 3110 saw, and is the second case of [records-6](../docs/known-issues.md#records-6). We did not make the scene wait, since that would ease it.
- **`cell-jobs`.** A backfill was still advancing when the time ran out, so the run was slow, and no stall was shown.
  We played its seed on two shared cores, and it **failed `no_progress` too**, in its first scene, which has no fault. Every cell was 100% busy, and checkout completed 48 of its 200 writes a second.
  One probe timed out or found no connection 30 times, while its cell logged no election, and status afterwards called the fleet healthy. No answer was wrong. So starvation alone can fail this drill. We did not trace why only that range's probe never got through.
