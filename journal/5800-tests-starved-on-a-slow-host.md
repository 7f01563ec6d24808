# Tests starved on a slow host

**Found by** CI. Commit 4013f4c7 passed the whole suite in 25 minutes, and its parent in 32. The same commit on the same virtual machine then took 57 minutes, and seven jobs failed.

## How it showed

From about the fifth minute, the simulations, which run at idle priority, got no time at all for a quarter of an hour. The load average was over 140. A drill's own process was up to 330 s late.
No record broke a promise of safety. [Journal 5700](5700-a-load-that-kept-its-machine-starved.md), 5701 and 5702 have the seven tests.

## Cause

The kernel had counted 36,000 CPU seconds of steal time in the four hours since the machine started, so the host was short of cores. We have no reading for the run alone.
The runner packed the tests by their recorded costs, whatever the machine gave. Two things made that worse:

- The costs were out of date. In the last good run, the tests with real clocks used 23,600 CPU seconds where 20,500 were reserved. So they took 69% of the cores, and not 60%.
- A fleet under a fixed rate of requests uses more CPU once it is behind. So a short dip in speed lasts.

## Options

| Option | Why it was or was not taken |
| --- | --- |
| Run a starved test again | Refused. It would hide the bugs that only a slow machine shows. |
| Longer limits in the tests | Refused. It weakens them. |
| Only a smaller fixed share | A share that suits a host at half speed would make every run take about 50 minutes. |
| Stop the youngest fleets when the machine slows, and start them again later | It would help in the first minutes of a dip. But a stopped test may have been about to fail, and it leaves its mounts behind. |
| Pause the simulations while time is stolen | They do take some of the machine's share of its host. But they would then all have to run at the end, near CI's limit of 90 minutes. |
| **Start fewer fleets while the machine is slow** | Taken. |

## Fix

The runner reads the kernel's counters every second, and keeps about 20 s of them (`pace.go`). The share for tests with real clocks is multiplied by the part of the machine's time that was not stolen,
and by what was reserved over what was used at normal priority. The second factor notices slow cores, stale costs and other work on the machine. The product of the two is at least 0.65, which bounds the run's length.
The simulations are niced, so that the kernel counts their time apart. The costs were recorded again, and the share went from 60% to 55%. No test's limit, load or seed changed.

`TestThePaceFollowsWhatTheMachineGives` and `TestASlowMachineStartsFewerFleets` feed it readings.
Fleets that are already running when the host slows down get no help, except that no more start beside them.

## A wrong guess

The floor was first a half. In the next run the host stole 20 to 36% of the time, so the pace sat on that floor. Only one or two large drills fitted at once, and after 11 minutes the run was heading for about 75, so we stopped it.
Played on the recorded costs, the queue takes 29 minutes at full pace, 40 at 0.7, 43 at 0.65, 51 at 0.6 and 58 at a half.
