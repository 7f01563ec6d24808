# What the last soak test found

- Date: 2027-01-01. Status: current.
- Commits: "stream: the page that a backfill may always have reserves no memory", and `839b54a`.
- Repeat: `go test ./internal/lab/sim -run 'BackfillFinishesUnderSteadyWrites|CalledOffBeforeARestore'`. Each story fails without its fix.

## The problem

At `7451072`, the soak test ran 20,712 new seeds, and four of the 766 that simulate a fleet with jobs never settled. None gave a wrong read or lost a write.
An hour earlier, 18,916 seeds had all passed at `83d66c7`, so we first suspected the commits in between. That guess was wrong: both causes were older, and rare.

## A backfill that never finished (three seeds)

A receiver may hold one page of each backfill beyond its memory limit, so that a backfill cannot be starved. But it also reserved 4 MiB of that limit for the page,
as soon as it asked for it. With a small limit, that left nothing for entries, and every stream on the node fetched one entry in each round trip. A home sends a page only after
the entries before it. So under steady writes the page never came, and was asked for again. With the default limit, 64 backfills on one node would have done the same (derived).

Our first guess was a recent rule that only active members may use the overdraft ([598](../598-spilling-a-streams-entries.md)). Printing the receiver's state showed that the stuck members were active,
and that their reservations exceeded the limit.

| Option | | |
| --- | --- | --- |
| Reserve only the size of page that was asked for | *Not built* | Enough backfills would still fill the limit. |
| Let entries use the overdraft freely during a backfill | *Not built* | It adds a second exception to the limit. |
| **Reserve nothing for the page that is exempt from the limit** | *Tested* | It is what the limit already said. The bound on memory is unchanged. |

## A failover that reported success and did nothing (one seed)

A failover of a destroyed cell was called off. The directory was then restored from old disks, which still held that failover, so it carried on with it although no span
was fenced any more. The operator's next request joined that empty failover, and was told of success with no span promoted.

A caller that has joined another failover now begins its own, if the other promoted nothing, or left spans behind that this caller did not agree to leave. In that rare case
the command waits for one more lease. Refusing to join a failover at all would be simpler, but a retried command depends on joining.

## Afterwards

At `839b54a`, 24,300 new seeds passed. [The promises](../../docs/promises/checks.md#the-last-soak-test) have the counts.
