# A loan that was granted after the final checks

2027-01-01. Current.

    go test ./internal/lab/sim -run TestStoryALoanThatIsGrantedAfterTheFaultsIsReturnedToo

## The problem
At commit 68df1e0, seed 77400150 of `TestJobSeeds` failed: a batch service stayed queued for 30 s after every fault had
ended, because all three batch nodes were lent to checkout. That could have been a loan that the broker had lost track
of. The trace shows that it was not:

| Simulated time, s | What happened |
| --- | --- |
| From 52.6 | Requests for `loan95` and `loan96`, each for an hour, wait for the metadata range to get a leader. It has one at 59.96. |
| 60.479029 | The broker answers the final checks' question: there are no loans. |
| 60.482663 | The checks ask again, in order to return every loan. There are still none, so they go on to the jobs. |
| 60.484239, 60.487355 | The broker grants the two requests, for three nodes in all. Their callers are still waiting, and are told so. |
| 115.5 | The checks give up on the batch service. |

The product did what it was asked. The requests and the questions were concurrent, so either order is correct. The fault
was in the simulation, which stopped *sending* requests and took that to mean that none was under way. Jepsen avoids
this by letting every client's last operation finish, and then waiting, before its final reads (`gen/phases` and the
"final generator" of its [tutorial](https://github.com/jepsen-io/jepsen/tree/main/doc/tutorial)).

## Options
| Option | |
| --- | --- |
| Return loans again whenever a job is found waiting | Not built. It would also hide a loan that came back to life after it was returned. |
| Drop the requests that are under way when the faults end | Not built. Late requests are a case worth having. |
| Wait for every request's answer before the final checks | Chosen, and measured: the seed passes, with the same run up to that point. |

The wait covers submissions and other commands too, since a late one could restart a service that the checks had
stopped. If a caller gave up on a loan without an answer, the checks also wait for as long as the broker can work on one
request. No limit changed, and a loan that is granted late is now checked like any other.

The story holds one request back for 2 s. Without the wait it fails with "the late loan is active".
