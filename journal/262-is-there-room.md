# Is there room?

**Problem.** Status should say whether a lost cell's load would fit elsewhere. Where it lands is easy: each span has a standby. What a
cell can take is not, since nobody has told it, and it may never have been near its limit.

**The wrong guess** was that CPU use would tell. It does not: [three nodes on three cores](260-a-crowd-and-a-capacity.md#the-capacity)
were 86% busy at a sixth of their capacity, and 93% at all of it. A node with time to spare spends it on smaller batches.

| Option | |
| --- | --- |
| Load divided by CPU use, stated as the capacity | At two thirds of capacity it gives about three quarters of it (*derived*), so it would say "no room" to nearly everybody. |
| A fixed cost for each request | It would have been wrong by a factor of three within the hour, when the store was made faster. |
| Fit CPU to batches and requests, or infer the load from the delay | Not built. p99 did rise much as 1/(1 − load) does, but that needs the delay at rest, and the CPU is already full there. Either could err high, which is the bad side. |
| A flag | The operator would have to measure it, and keep it true. |
| The first, remembered at its best and called a floor; and the rate at which the cell was seen to refuse | Chosen. |

So there are three answers. `yes` and `no` rest on something that was seen. `unproven` says that nothing has been, and a load test
turns it into one of the others.

## Checked against the drills

One machine, whose other cores were heavily loaded. The drills report these figures on every run.

| | Status said, as a share of what the drill measured |
| --- | --- |
| The load of the cell or region that was about to be lost, in five runs | 99.4 to 100.7% |
| The capacity, 3 s after an idle cell was first loaded to 40% of a given figure | 18%, since the load was newer than its windows |
| The capacity, after the search had made the cell refuse load, in two runs | 121 to 135% |

Once a cell has refused load, the figure is what it completed while it did, however late. The drill counts only what is completed
with p99 within 100 ms. So "about" is the rate at which there will be refusals, and not one at which to run.

A lost cell cannot say what its load was. Keeping its last word in the directory would have been a new field in every report. Keys are
hashed, so the rest of the same table is a good guess: for a cell that had reported 2,178 requests a second, the guess was 2,354. A hot
item is what it misses.
