# The promises from outside, again

## The problem
Since [190](190-the-promises-from-outside.md) came TLS, tokens, the Redis door, backups and rolling restarts. Someone who had written
none of it checked the documents again, with a recorder of their own.

## The method
Every write adds to one of 24 counters and stores a key of its own, so its answer gives its place. Go clients, JSON and Redis
share those counters, and requests are repeated, also through other nodes. Six tasks log their ticks. A revoked token and a
reader's keep trying every node. A backup is made across a restart, and restored into another fleet.

| Fleet | Faults | Writes acknowledged | Repeats | Reads | Wrong answers |
| --- | --- | --- | --- | --- | --- |
| One cell of 5 | Kills, pauses, cuts, a wipe, an old disk, failed syncs, all restarted, a minute's mix | 118,229 | 10,082 | 96,353 | 0 |
| Three cells with TLS | Kills, pauses, cuts, a wipe, a reseed, no directory, two failovers and failbacks, a drain in a mix | 107,430 | 9,806 | 85,492 | 0 |

Each ended with a rolling restart, in which no Go client saw an error. The failovers dropped 964 writes. All lay after their cut-offs and were salvaged,
and none had waited. The longest run was 7.9 s, where 8.7 s was stated. A dead machine's task ran again after 14.4 s, and none took over 25.2 s.
We changed a record in five ways (a stale read, no lag, a lost key, a refusal that was applied, an empty salvage), and the checker objected to each.

**A wrong guess.** The checker first ordered a counter's writes by version, and found two out of place. Both were Redis transactions from
different connections, with one version: the door had gathered them. Redis clients see no versions, and their answers were in order.

Not checked: power cuts, clocks, gRPC, ttls, WATCH, certificates' renewal, the removal of nodes, tasks' fenced writes, loans, overload, and every target of speed.

## Changed tests
| Change | As strict? |
| --- | --- |
| `spared` | **No.** [It is now](460-what-a-failover-excuses.md). |
| Own traffic's p99 beside adopted traffic, in admission's model: 50 ms for 40 | **No,** and the old test was not wrong. It gives 46.5 ms. That is the price of [a valve that shuts later](271-keeping-the-neighbors.md), and is still so. |
| A node is crowded at syncs of 22 ms, for 12 | **No,** and needless. It passes at 12, which is restored. |
| `stampede` settles under load, and counts every lost lease | Yes. Both are as they first were, and its cells now return together. |
| `stampede`'s capacity is what an older store sustains | It can only lower the load, and has no floor. But late answers count, both figures are reported, and the published runs use the median of five short probes. |
| Patience fades in 4 s, for 30 | Stricter. |
| A seed's floor rises with its age | The design changed. The old figure is still demanded, later, with three more. |
| The simulation's tallies compare copies | Yes. A follower now has a flag that changes while its copy stays. |
| The directory's stories | Yes. Times moved, and a standby is relieved before it is replaced. Two stories are new. |
| `TestAnyNodeAnswersForTheFleet` waits for a whole scrape | Yes. It asserted speed. A scrape that is whole must still show the lag. |
| `TestConnectionsBeyondTheLimitAreTurnedAway` | Stricter. Seats now take a token, and it tries three doors. |
| kv takes an empty value | By design, for Redis. The gateway's test still demands the refusal. |
| Node tests use the node secret | Stricter. A task's token is now forged with an admin's. |
| The format of a beat | It changed, with the protocol's version. |

The first three were run both ways. The others were judged by reading.
