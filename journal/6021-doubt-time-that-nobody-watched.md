# Doubt time that nobody watched (records-27)

> **Superseded in part.** [6210](6210-no-key-expires-by-an-unchecked-time.md) and [6700](6700-a-cell-that-is-behind-takes-the-fleets-time.md) tightened its rules.

## The problem

The cell time followed any majority of a cell's clocks. If those jumped ahead, every key whose ttl lay within the jump expired for good, even in a fleet whose other cells
had the right time. [540](540-a-time-that-a-majority-agrees-on.md) left that open, and [5748](5748-suspected-losses-that-were-run.md) showed it. A cell that started ahead did the same.

A step forward has three causes, which look alike from inside: the clocks have gone wrong, they were behind and are put right, or the machines were frozen.

## The design

- **A running cell holds a step of over a minute off.** Its cell time runs on by the monotonic clock. It follows once a peer has the later time, which covers a frozen
  minority or majority, or once another cell or an operator confirms it. A return to a time that the cell has had, in memory or in a range's stored time, needs nothing.
- **Until then it knows two times.** Ranges go by the earlier one, and refuse the calls whose answers would differ by the later. Lags and leases count the step at once, as before.
- **A cell of a fleet that starts is unconfirmed.** Its cell time is its clocks', since certificates and lags need one. Its ranges' times stay where they were stored.
- **Nodes ask other cells only while they need to.** A fleet with right clocks asks once after a start, and a node that restarts learns the result from a peer's heartbeat.

## Options

| Option | Why it won or lost |
| --- | --- |
| Let the cell time follow, and keep the step out of each range's time | Ttls would be exact with no vote. But a key that is given a true date while the clocks are ahead would expire at once, a frozen cell would show expired keys, and tokens, loans and cut-offs would still jump. |
| Hold the step off, and refuse nothing | After a true freeze, expired keys would be served, and those written meanwhile would expire early when the step was taken. |
| Follow a step that lasts for an hour | Wrong clocks last for longer than that. |
| A cold cell stays closed if its time differs from the others', as was first proposed | One cell that is behind would close a right one, and a wrong cell would stop checkout although it could simply take the others' time. Only calls that depend on a ttl need to wait. |
| Let another cell's clocks confirm a step | Cells share time services. Only a cell's own held time testifies, so a fleet whose clocks all jump stays in doubt. |
| Count cells equally | Two cells that start ahead would outvote a directory that has run throughout. A witnessed time that has not stepped outweighs any number of others. |
| Carry the time in reports and renewals | A node would then need its span manager, and a verdict would have to be passed down. Asking costs nothing while the time is settled. |
| Hold off steps back too | They expire nothing, and a cell that stands alone and has started ahead must follow its clocks when they are put right. |
| Give each range the latest time that its node has had | A range that was made after the clocks went back would leap when it got such a leader, and expire its keys with every clock right. |

A cell that is behind is the other way to expire keys early: what it dates meanwhile ends when the clocks are put right. A range that was running keeps its own time, and
now does so across an election too. In a fleet, a range that is behind the other cells refuses to set a ttl.

The refusal is `clock_skew` with no time, since released clients know no new code. `no_lease` would pause the client's whole queue for the range, so it is used only for a start.

## A cell that starts while it is starved

[5807](5807-independent-tests-of-4013f4c7-and-the-last-fixes.md) suspected that it takes a time up to 2 s early. It did: vague votes counted as a dispute, which is settled by the earliest bound.
A node now takes its own clock if every vote allows that. Waiting for sharper votes was the other choice, and would never end on a slow network.

## What an independent test found

It ran 30 scenes on real processes, and two expired keys early.

- Every clock of a fleet stepped a day ahead, and one cell and the directory then restarted. Those two outvoted the cell that had watched the true time, because a cell in doubt
  counted for no more than one that had just started. It now counts for more, so those that start take its time and its doubt.
- The clocks stepped 50 s ahead every 2 s, and each step was followed. Steps now count together, less what drift can explain.

## Tests that changed

- `TestClocksThatStepTogetherAreFollowed` demanded that a step of a year ahead be followed, which is the bug. It now steps ahead by a minute, and back by a year as before.
- Three stories stepped all clocks ahead in order to give ranges a lead. They passed with no lead at all, and so tested nothing. An operator now accepts the step in them, and they
  assert that the cell took it. One steps by an hour, beyond the 3 minutes that the simulation allows a range's time. It had passed only because no entry was checked, and the allowance now covers an accepted step.

## What is left

- A cell that stands alone and starts ahead expires its keys. So it may if most of its nodes restart together with such clocks, if they agree before they hear a survivor.
- A cell that stands alone, and was frozen or has run with clocks over a minute behind, needs `node accept-time` or a restart before it serves ttls again. That is a new cost.
- Clocks that gain less than a tenth are followed for ever, as a fast monotonic clock would be.
- A cell of a fleet that starts ahead still stamps versions by that time until it is corrected, so its later cut-offs lie in the future, as they did before.
- The random simulations step a whole cell by a minute at most, and single clocks by up to 3. Larger steps of whole cells are only in stories.
