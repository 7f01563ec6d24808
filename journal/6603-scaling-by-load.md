# Scaling by load, and loans of cores

- Date: 2027-01-10. Status: current.

A task is held to its `cpu`, so an overloaded one reports 100% and no more. Scaling in proportion then grows 1.67 times a step at a target of 60%: five steps for ten times,
and a step takes about 16 s if it must preempt. Doubling takes four. **Fourfold takes two,** and was chosen. It can overshoot by as much, up to `max`, for two minutes.
The load is summed over settled tasks, so tasks that are queued do not make the service ask for more again.

A loan of cores is a loan of nodes whose number the broker raises until the cores are there. Shares in cores would have mixed two units in every cell's count of spares.

## What remains

- A loan of cores never gives a node back early, even if a larger replacement has made it needless.
- The growth to ten times is shown with made-up loads. On real processes only a growth from 1 to 3 tasks is tested.
