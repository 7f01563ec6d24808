# A model of restarts and restores

Bugs from restored disks were found one at a time, by readers, and each fix left room for the next. Random seeds seldom find them, because each takes
ten or more exact steps. So the rules were checked on a model, `internal/lab/restoremodel`, by visiting every state.

It is a test in Go, and not a specification for a model checker, so that it runs wherever the other tests do. It shares no code with the product. It can show that
the rules are enough, and only stories and seeds can show that the code keeps them.

## What the first model missed

An independent review found two holes and three outages in a trial that the first model had passed.

| Missed | Now | Variants that the search must catch |
| --- | --- | --- |
| A span manager pauses, and its assignment arrives after a restore | An assignment can outlive a restart | Ranges take it |
| A vouch was only for destroyed cells, and lasted | A live cell can be vouched for after a power cut, or failed over unheard | A vouch outlasts its era. It witnesses a fence. A failover counts as one. |
| A standby's cell is failed over, before or after its home goes cold | A step for that, and for adoption. A destroyed standby no longer excuses every outage. | The home opens in its epoch. It waits for ever. It is adopted in one order only. |
| Forgotten cells | A cell is retired, and may return | It is waited for. It witnesses a fence. It returns with no witnesses. |
| Two witnesses held the fence at once by construction | The same, in the design | Each is asked only once |

There are 21 variants. Each runs beside the whole design in the same scenario, which must hold, so no variant is caught by a fault that nothing could survive.

## Results

| Search | Scenarios | States | Time |
| --- | --- | --- | --- |
| CI: the variants, the limits, and any two faults with two or three decisions | 97 that must hold | 7.6 million in those | About 40 s of one core |
| The soak: up to four decisions, or a power cut, or four cells | 132 | 132 million, and 8.5 million in the largest | 30 minutes of one busy core |

No violation was found with all the rules on. That includes a restore of all three cells, which the directory alone corrects. We had expected that to fail.

## What it shows to be impossible

`TestWhatNoRuleCanPrevent` has a shortest sequence for each.

- The directory is restored with both cells that stored a decision, or with the only cell that it knew.
- After a restore of the directory, an operator vouches for a live cell.
- After a restore of the directory and of a cell, an operator fails over another that is alive and unheard.

## What it leaves out

- Ranges, learners, tasks, clocks, and a second span. There is one write. Whether a salvage lists a write is left to stories.
- A backfill and an admission are one step each, and decisions are totally ordered, where the product has eras and revisions.
- A forgotten cell has stopped, and reaches the directory before it does anything else.
- The first invariant excuses the epochs that adoptions began. An adoption is stored by the directory and one cell, so a home that is restored again can return to its own earlier
  epoch for a while. It loses only writes that had no other copy.
