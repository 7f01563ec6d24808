# An independent test of clocks that are behind, restores and customers' carts

- Repeat: `checker/run /tmp/checks clocks-behind`, `go test -tags e2e ./cmd/cellstone -run ResumedRestore`, and `CELLSTONE_UNMARKED=1 go test ./internal/lab/sim -run 'CannotYetSettle|KeepsItsFleetsDoubt'`

## The runs

They tested journals 6700 to 6702 on real processes, with three cells on crowded cores. Only the first is kept as a scene.

| Faults | Calls | Result |
| --- | --- | --- |
| A selling cell's clocks go back as it runs, starts and takes over | 75,774 | Every answer held. It missed time limits while starved. |
| They go back behind a cut, in two cells at once, in steps of 1.8 s, beside a dead cell, in a rolling restart, and to and fro | 105,487 | 142 dates were off by more than the checker's 0.5 s, and none by more than 2.5 s. The assumptions allow 2 s for small steps. |
| The fleet starts with one cell 6 s behind. Three more rounds of steps follow, while its time is still in doubt. | 87,962 | **320 answers about ttls were wrong.** See below. |
| The same, but an operator accepts the time after the start | 86,847 | Every answer held. |
| Six restores into emptied tables, own and shared. Each is killed at once, clients write, and it is resumed through a failover. Every id is retried, before and after another failover. | 19,076 | With the fix below, none was applied twice, or answered with a write that was gone. |
| Another customer, or an empty or null name, by the command and by JSON, in one cell | 32 | All were refused. |

## A resumed restore

It took any key as proof that an earlier run had disowned the tables' ids. A client's key misled it.

| Option | Why it won or lost |
| --- | --- |
| Disown on every run | It is safe, but each resumption would make the ids of all writes since the first run unknown. |
| Disown only records from before the first run | A record has no date that a wrong clock or a stream leaves alone. |
| **The claim says when the ids are disowned** | Chosen. If the directory loses that, a run only disowns again. |

An id that a client uses before that point is disowned too, so its retry is answered unknown.

## Ids that name no shared table

Journals 6212 and 6701 worried about the ids that shared tables stored under `8defe093`. We had extended the code for them to every kind of restore, when we looked up how that release stored them.
**No release has shared tables.** That code is gone.

## What remains: clocks-6703

When a fleet starts and one cell is behind, nobody can tell which is right. If that cell's clocks are then put right, it holds the step off, and the others take its time, since it has watched it.
So all clocks are right, and every cell is in doubt until an operator comes. That is by design, because the same is seen if the one right cell falls to the others' wrong time service.

**A hold is dated by the earlier time.** Some early end is unavoidable if a hold must be taken at once and keep the date that it was given. Otherwise it is not:

| Option | |
| --- | --- |
| Refuse it, or date it by the later time | [6401](6401-independent-tests-of-durable-carts-and-clocks.md) rejects both. A cell that has just started knows no later time. |
| The keeper waits after its time has leapt | A restart forgets that. |
| Store the length in a hold that is taken in doubt, and renew it once when it falls due | It would last once to twice its length, whatever the step. It changes the cart's row, and so replays and the feed. Not built. |

**A cell can lose the doubt.** It doubts only by its own clocks, and counts as confirmed once it has taken the others' time. If its clocks then go back, it sets ttls by the earlier time, and they end early by the first step.
If they go back further, it follows them, since no other cell is steady: the run had expiries that were stated an hour early. A testimony should carry its cell's doubt, and confirm nothing while it has any. Not built.

## A second reading of 6700's changes to tests

`setTimeBack` hides only that witnesses are steady, so the cell's time goes back as it did, and those stories are as strict. It does not assert that the time moved.
`misleadOperator` does, so the story of versions is stricter. The case "behind a running cell" now demands the right time, and "behind one, beside a silent one" keeps the old doubt.
An operator now accepts half of the random steps ahead. All 30 sweeps pass with that on their default seeds. The longer sweeps, and those that plant bugs, were not run.
