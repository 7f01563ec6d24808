# A doubt is shared, and a hold outlasts it

- Repeat: `go test ./internal/replication/celltime -run ADoubt` and `go test ./internal/lab/sim -run 'CannotYetSettle|KeepsItsFleetsDoubt|TakenInDoubt'`

[6703](6703-an-independent-test-of-clocks-and-restores.md) left two ways for a ttl or a hold to end early while a fleet's time is in doubt. Both had a story that failed.

## A cell that lost the doubt

Cells that were in doubt confirmed each other. Each then had only its own clocks to doubt by.

| Option | Why it won or lost |
| --- | --- |
| No testimony with any doubt confirms a time | After every clock has stepped ahead, a cell that starts with right clocks could no longer settle the time. So only a time that was never confirmed carries its doubt. |
| Pass on every doubt, until an operator comes | Cells would hold each other in doubt for ever, after all their clocks had been put right. |
| Pass on only what a cell's own clocks show | A cut would end the doubt. |
| **Pass on both** | Chosen. A doubt lasts until a confirmed cell answers, or everybody has answered and no clocks show a later time. |

Reading the code showed three relatives, which the unit tests now cover. Any round with a silent cell could clear the doubt. A node that restarted took its peers' standing without their doubt, so the heartbeat now has it.
And a cell followed its clocks further back, which stated expiries an hour early. It now holds that step off.

The cost: if two cells of three start ahead, both must be put right before the doubt ends. One used to be enough.

## A hold that is taken in doubt

| Option | Why it won or lost |
| --- | --- |
| Store the length in the cart, and renew it once when it falls due | Every such hold lasts up to twice its length. If the doubt outlasts the renewal, it can still end early. |
| Renew it until the time is settled | Abandoned carts would keep their units until an operator came. |
| Store the later date too | A cell that has just started knows none, and the time may leap only part of the way. |
| The keeper waits out the length after a leap, or after its own start | It never ends early. But it scans the waiting holds every second, and restarts could put a long hold off for ever. |
| **The keeper renews it for what it has not watched** | Chosen. With no leap and no new keeper, it ends on time. |

If the time has run evenly for a hold's whole length, and the hold is due, it has had that length. So the keeper needs only the time of the last leap, and its own start counts as one.
The length is the value of the due row, so the cart's row, the archive and replays are unchanged. A renewal is an ordinary one: it shows in the feed, and is marked again only if the time is still in doubt.

The hold's check of its date became `IfSurelyBefore`, so an ordinary hold has no more operations than before. One that is taken in doubt needs a second attempt.

## What remains

- A hold that is renewed lasts up to its length after the last leap or change of leader. Until then its stated expiry is by the earlier time.
- A cell with a *confirmed* time, whose clocks step ahead and come back to it, refutes the step for the whole fleet. That is wrong only if the whole fleet started behind or was frozen, which the assumptions exclude.
- The run on real processes that found this has not been repeated.
