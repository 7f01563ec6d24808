# A review of the cell time

2027-01-01. Status: current. Finding 4 is open.

```
go test ./internal/server/node -run 'FirstNodeIsAYearAhead|ReallyExpired|CallsNoTokenExpired'
go test ./internal/auth/credentials -run SignerThatMoves
go test ./internal/server/redis -run WithoutTheCellTime
go test ./internal/lab/sim -run 'Story.*(Clock|CellTime)'
```

This is an independent review of commits `47ddd08` and `297ca26`, which entries [540](540-a-time-that-a-majority-agrees-on.md) and
[541](541-certificates-before-the-time-is-known.md) explain. We read every change, and every remaining use of the machine's clock.
We found no fault in the voting itself. Four of the five findings are in the moments before a node has a cell time.

## Findings

**1. One clock that was far ahead kept a cell with TLS from restarting. Fixed.** A node whose certificate seemed to have expired asked its
peers once. After a power cut it may be the first node up, and it took silence for a refusal. Without a join token it exited. With one it
asked for a new certificate for ever, and refused each as expired. A restarted replica of three needs both of its peers, so a cell of three
could not serve. The node now asks until some node accepts or refuses the certificate. Local fleets hid this, because all their nodes are signers.

**2. A node that started ahead called valid tokens wrong. Fixed.** Until it had a cell time, it answered `unauthenticated`, which clients take
as final. It now answers that it is not ready. We did not make it refuse every token that has an expiry, which would also have covered a clock
that is behind: a node whose time is never agreed would then serve no such client.

**3. A signer's clock could hide its next address for a year. Fixed.** The keyring keeps the address with the latest date, and a signer dates
its entry as it starts, before it has a cell time. An entry is now always dated after the one that it replaces.

**4. A clock that is slewed moves a range's time, and the range keeps the lead. Fixed afterwards, in [584](bugs/584-a-slewed-clock.md).** A range's time advances by at least its leader's
monotonic clock. On Linux, a time service that slews the wall clock slews the monotonic clock too
([clock_gettime(2)](https://man7.org/linux/man-pages/man2/clock_gettime.2.html)). In a simulated cell of three, we ran the leader's clocks 8% fast
until they were a second ahead, and put the wall clock right. Ten seconds later, another leader dated a write 624 ms ahead (measured).
That is the 500 ms at which a clock counts as wrong, plus most of what it gains in the 2 s before the node hands over. The random simulations
excuse this, since `allowedError` grows with the drift.

| Option | | Result |
| --- | --- | --- |
| Let the range's time follow the cell time's corrections | not built | Lags are measured on the range's time, so they could be understated. |
| Run a range that is ahead slightly slow, say by 0.1% | not built | The lead would be gone in ten minutes (derived). The bound on lags must first be shown to allow for it. This is what we would try. |
| Hand over at 100 ms | derived | It shrinks the lead without removing it, and a poor time service would move leaders. |
| **State the limit** | chosen for now | docs/promises/README.md and docs/concepts/clocks.md claimed that no harm remains, and now say what does. |

**5. A node with no cell time deleted keys for Redis clients. Fixed.** A node without replicas uses its own clock until it reaches the cell
controller, and serves Redis meanwhile. We restarted a batch node a day ahead, cut off from the controller alone. `EXPIREAT key <in an hour> NX`
through it answered 1 and deleted the key, because commands that read before they write judge dates on the node. Such a command is now refused
if the node's own clock would decide the outcome. Refusing every command would have made these nodes depend on the metadata range. `TTL` through
such a node is still measured by its own clock.

## What held, with real processes

| Attack | Result |
| --- | --- |
| The founders of a cell and of the directory are a year ahead, or a year behind | Versions, cut-offs, a job and a loan had true dates. Status named both nodes. The two `cell init` events had the wrong date. |
| A cell of three signers restarts, and the first is a year ahead | It served, and that node led nothing. |
| The directory restarts with round trips of 240 ms and of 350 ms between regions | It was healthy, and no clock was named. |
| A whole cell is paused for 4 s | It was healthy after 0.7 s, and no clock was named. |

We did not run backups or CPU starvation. By reading, a backup is cut by the ranges' own clocks, and starvation can delay a starting node's
first request by about a second, after which it uses a cautious time.

## Suspected and not proved

- A node whose certificate has really expired may be accepted by a peer that has just started too. If it does not renew before that peer's
  time is agreed, it needs another restart.

## The tests that were changed

| Test or check | Verdict |
| --- | --- |
| `ClocksStepped` and `ClockError` in the ledger | Stricter. One wrong clock excused any expiry, and now excuses 200 ms. |
| The check of refused request IDs | Stricter. It holds with one wrong clock, and covers `ClockSkew`. |
| The wiretap ignores clock messages when it checks that idle ranges are quiet | As strict. They travel with heartbeats, which it ignored already. |
| `TestStatusNamesAClockThatIsAstrayAndNotASlowReport`, replaced | As strict, with `TestLateMessagesMoveNothing`, which has the slow report. |
| `TestStoryAWrongClockDoesNotHoldUpRepair`, in `297ca26` | It was weaker in one way: leaders that moved without an order passed. It now has both checks. |
| `TestStoryDuplicateOutlivesItsRetryRecord` | Unchanged, but its one clock no longer has an effect. Its new companion stepped all the clocks and left out the change of leader, which it now has. |
| `TestStoryAStalledRangeHoldsUpItsWholeStream` | Unchanged, but its step of one leader's clock no longer has an effect. It passes with the mutant `range-watermarks`, as it did before. |
