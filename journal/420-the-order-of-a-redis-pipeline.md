# The order of a Redis pipeline

## The problem
Redis runs a connection's commands one after another, and people count on it: `SET data`, then `SET ready`, in one pipeline.
Our keys are in different Raft groups, and the Go client may reorder what it is given. Yet pipelined SET had to reach half the Go client's rate.

## Options
| | Order | SETs/s from 50 connections |
| --- | --- | --- |
| One command at a time | Whole, from anywhere | About 20,000 (*derived*: it is what redis-benchmark measured with no pipeline), under a tenth of the Go client's 261,000 |
| A queue for each connection and tag | Within a tag. Even two clients of one node can see `ready` without `data` | Not measured |
| **A queue for each tag, shared by the node's connections** | Within a tag from anywhere, and whole through one node | 179,000 at a depth of 64 |
| Intents, and a second round to commit them in order | Whole | Not built. A stalled range would hold locks in others, which is why we have no two-phase commit ([003](003-the-key-model.md)) |

## The choice
The third, which we call lanes. Commands enter them under one lock, so every tag runs its part of a single order, and the answers are
those of one thread, though no tag ever waits for another. It is no more code than the second, and does more: commands on a hot tag from
all connections share one transaction, and read-then-write commands do not conflict within a node.

With the lanes made private to each connection, `TestPipelinesKeepTheirOrderAcrossTags` failed five runs of five.

Takes cannot share a transaction, since each has its own request id. One for each round would have been a few hundred a second
(*derived*) on the very item that is hot. So they go side by side, as long as no client has a later command that could tell.
In one run on the same busy cores, 200 connections made 8,500 takes a second on one item, in a fleet of three cells.

## What it costs
A client of another node can see a pipeline's writes to two tags out of order. That is still linearizable, since the writer had
seen neither reply, but it is less than Redis gives, and `docs/applications/redis.md` says so.

A lane has one transaction of 128 steps out at a time. On a single key, the door made 101,000 SETs/s and the Go client 397,000, so there
**the target is missed**. On a million keys the ratio was 0.69 to 0.93. All are medians of five on 12 shared cores, at a load average near 100:

    go test -tags e2e -run '^$' -bench PipelinedSET ./internal/server/redis

A second run, on the final code and a busier machine, gave 0.90, 0.64 and 0.73 at depths of 16, 64 and 256, and 0.26 on one key.

Dropping a SET that the next one overwrites would close that gap. We did not: the write was acknowledged, and a failover's salvage promises to list it.

## MGET across tags
Reads side by side can return values that never stood together, even if the writer waited for each reply. Without a check,
`TestMGETSeesOneMomentOfAnotherDoorsWrites` saw that in five runs of five. So the door reads the versions before the values and after them,
and accepts if at most one tag changed. Two tags that never rest make it fail with `contended`, which we prefer to a wrong answer.
Holding the lanes meanwhile would have helped against the node's own writers, but would let one stalled range stop other tags.

## A wrong guess
Redis has a word for "refused, try later": `TRYAGAIN`. go-redis sends a whole pipeline again when its first command gets that, though
the others may have taken effect on other tags. So we say `REFUSED`, which no library knows. A test fails with the first word.

For the same reason the door gives up after 2.5 s and not our usual 10: redis-py waits 5 s, and then sends the command again.
