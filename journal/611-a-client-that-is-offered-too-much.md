# A client that is offered too much

2027-01-01. Mostly replaced by [8201](8201-a-window-and-a-forecast.md). It extends [261](261-a-retry-budget.md), and [692](692-why-an-overloaded-client-collapsed.md) changes its bounds on the run queue. Commits: `f6b020d` (the throttle), `b358a50` (late answers), and
"client: limit pending calls while the Go scheduler's run queue stays long". `3f0f52e` is the client without that last commit.

```sh
journal/610-measure.sh build 'on_cell 0-11 surge 12-23 surge -base-rate 40000 -surge-rate 320000'
taskset -c 0-23 ./cellstone drill blocking-overload --cores 12 --capacity 120000 --only one-client --duration 5s --light-record
./cellstone drill blocking-overload --cores 3 --duration 5s --light-record
```

## The problem
Offered three times what it or its cell can do, a client should complete 85% of that capacity, fail the rest promptly, and be normal
within 1 s of the load falling. The excess can wait in three places, and each gives a different sign.

| Where calls wait | The sign | What the client does with interactive calls |
| --- | --- | --- |
| At the range's leader | Refusals | Limits the range's calls in flight, by additive increase and decrease, for the tags that were refused (`throttle.go`). |
| In a socket that is not read | Every answer is late | Limits all pending calls to 16,384 (`congestion.go`). |
| In the caller's own Go scheduler | A long run queue | Limits pending calls to 2,048 for each processor (`runqueue.go`). |

## How others solve it
Google's SRE book (chapter 21) has clients refuse requests in proportion to the server's refusals. Netflix's concurrency-limits adapts a
limit as TCP does. CoDel tells a standing queue from a burst by how long the delay stays high. CockroachDB's admission control samples the
number of runnable goroutines every millisecond, as we do. We add one thing: the throttle applies only to refused tags, because one
client carries both a hot item and its neighbors.

## A process that is short of CPU
We guessed that late answers would reveal this case too. They do not. A connection's reader joins the end of the scheduler's global
queue, behind every new caller, so by the time that answers are late, hardly any are being read.

Each figure is *measured* in one run on a quiet machine. The client has 12 cores, and so do the three nodes. It is offered 360,000 writes a
second and as many reads, and each failed call is repeated once.

| Option | `BenchmarkSurge`: calls completed a second | p99 of errors | The drill: share of 120,000 writes/s completed | Until normal |
| --- | --- | --- | --- | --- |
| Late answers only | 11,012 | 2,490 ms | 41% | 2.8 s |
| Run queue, 256 calls for each processor | 156,094 | Under 1 ms | 13% | 0.8 s |
| **Run queue, 2,048 calls for each processor** | 178,382 | Under 1 ms | 44% | 2.8 s |
| A fixed limit that always applies | *Not built*. It would turn the backlog of a leader change into errors while there is CPU to spare. | | | |

We chose 2,048, because it completes the most under both loads. Its price is the slower recovery in the drill. Three more runs of
`BenchmarkSurge`, at 300,000 writes a second, completed 154,387, 166,453 and 216,880 calls a second. The worst p99 of their errors was
172 ms, and none came later than 0.5 s after the surge. With the client on 2 cores and 150,000 writes a second, one run completed 32,261 calls a
second and recovered as quickly.

**The target of 85% is missed when the callers' own work fills the process.** In a profile of the drill, `context.WithTimeout` alone took 38% of
the CPU, much of it in growing each new goroutine's stack, and the client's `Get` and `Add` took 13%. The generator sent under 1% of its load on time. No refusal is
cheap enough to make up for that. A server has to limit the requests that it accepts, and [the docs](../docs/applications/client.md) say so.

## A cell or an item that is the limit
One run of the drill, with three nodes on 3 cores and the limit of 256:

| | One client | One hot item | Target |
| --- | --- | --- | --- |
| Capacity, writes/s with p99 within 100 ms | 42,882 | 30,576 | |
| Share of it that was completed | 180% | 93% | 85% |
| p99 of the calls that failed, with their retry | **197 ms** | **229 ms** | 100 ms |
| Until normal | 0.2 s | **2.8 s** | 1 s |
| Other keys: served, and p99 | | 96%, **119 ms** | 95%, 23 ms |

The drill warned that its capacity was low, at 70% of the most that the cell completed, so 180% flatters the client. The likely cause of the slow failures
is that the throttle lets the leader refuse one call in five, and a leader refuses the calls that have waited longest. A limit that also
falls when answers are late would keep the leader's queue shorter. It was *not built*: it would also throttle a range that is slow for any
other reason, and the client's own refusals would then keep that limit in force.

## A test that measured the wrong thing
A draft of `TestAStandingQueueIsCutShortThoughNoNodeRefusesAnything` counted the calls admitted in one fixed second, and failed in some runs with 82%.
Its scripted node answers a whole frame at once, so admissions come in steps of up to 16,384, and a second holds three or four steps. The
node was never idle. The test now counts up to the last answer, and requires 99% of the capacity where the draft required 85%.
