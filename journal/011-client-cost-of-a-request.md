# What a request costs the client

> **Superseded in part.** [610](610-a-client-for-blocking-callers.md) replaced the client's one lock.

## The problem

The open-loop benchmark must push about 500,000 requests a second through the public client, or it measures the client.
Each request still needs a deadline, a context, and an exact outcome over all of its attempts.

## One lock

A lock for each range and connection would scale further. But "this request has ended, so it is never sent" and "this
range has split, so its requests move" would then be protocols between locks, and a slip in either is a wrong answer. We
took one lock, held once for each batch on the network side, and made the work under it small. A caller that needs more
opens a second client, as the benchmark does.

Requests that share a context share one timer, for as long as their default deadlines are within a 64th of each other.
At the default 10 s, a busy client sets about six such timers a second, whatever its rate (derived).

## Measurements

`go test -run '^$' -bench Start -cpu 4 ./client`: one goroutine starts guarded adds, up to 4,096 at a time, against three
nodes in the same process that say yes to everything. The figures include those nodes. Three runs each, interleaved, on
a busy machine.

| | ns for each request | Bytes allocated |
| --- | --- | --- |
| First version | 2,691, 2,710, 2,694 | 826 |
| **A ring for pending requests; results made outside the lock** | 1,730, 1,964, 1,726 | 646 |
| The same, with the writer yielding once before each batch | 2,265, 2,148, 2,200 | 648 |

We expected the first version to manage a million a second, and it managed 370,000. Its profile showed the map of
pending requests as the largest cost outside the kernel. Serials rise and requests end in about the order they began,
so a ring indexed by serial reads memory in order. One client now carries 510,000 to 580,000 a second.

We also expected a yield to pay for itself in larger batches. It cost a fifth, and is gone. That says nothing about what
larger batches would save a real node, which has not been measured.

## Do the checks work?

`TestOutcomesAreTrueUnderAnyFaults` compares each outcome with what scripted nodes applied, under random faults. We
planted three bugs, and it caught each: one refusal clears all doubt; every attempt gets a new id; a lost connection
counts as a refusal.
