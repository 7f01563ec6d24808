# A retry budget

> **Replaced** by [8201](8201-a-window-and-a-forecast.md).

**Problem.** The Go client met `overloaded` by holding back the whole range, and retrying until the deadline. Offered twice a cell's
capacity, everything then waited until it was about to time out. And one hot item stopped every other key of its range.

Three callers want different things from a refusal:

- Checkout is an open loop. It wants to be told at once, and its retries only add to the load.
- A bulk load is a closed loop, with thousands in flight. It wants to be slowed, and never failed.
- After a leader change, everything that waited arrives together. That is no overload, and must cause no error.

| Option | What happened |
| --- | --- |
| Throttle first attempts in the client, by the share refused | Not built. The client cannot tell a hot key from its neighbors, and the node can. |
| At most 500 requests retrying; beyond that, fail | A burst of 10,000, which used to be seen through, had 201 successes. |
| A tenth of the answers pays for retries, the rest wait in line, and the budget refills after a lull | The refill came as one burst: 63,936 commands for the 10,000. |
| The same, but a retry that is answered is paid back | 21,419 commands. The line clocks itself, as TCP does. |

The last suits a bulk load, and an open loop shows itself in the end: the line fills, or somebody times out in it. Then refusals end
their calls at once. But "in the end" is a second, in which retries are being answered late. In a 6 s surge at twice the capacity, p99
of what was admitted was 213 ms, and the steps of the capacity search that shed anything had 410 to 590 ms.

So the deadline decides. A call with 2 s or less never waits in line, and has a budget of its own, so that it cannot fail a bulk load
that shares its client. There is no setting. After the first second of a surge, p99 was then 70 ms.

A new leader's refusals are retried free for a second. Without that, a backlog of 16,000 overflows the line, and 4,122 calls fail
(`TestTheBacklogOfALeaderChangeCostsNoBudget`, in simulated time).

**Easy to get wrong.** A refusal is not counted as a sign of life. A node whose queue is stuck refuses everything, and may long since
have been replaced. And a write that is in doubt always goes on, since giving up would turn a refusal into an unknown.
