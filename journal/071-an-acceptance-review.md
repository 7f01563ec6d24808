# An acceptance review

An independent review ran some hundreds of commands against local fleets of one cell and of three, and read every change that had been
made to a fault test. The load average was 100 to 500 on 32 cores, so no time here is a measurement.

## The command line
No answer was wrong, nothing outlasted its timeout, and no process was left behind. That covered old and empty disks made with
`cp -a` and `rm -rf`, failovers that were raced, interrupted, repeated and reversed, a wiped cell, and the directory down.

| Seen | Now |
| --- | --- |
| After `dev down`, `dev restart` started the nodes, but every request said that the fleet was down. | A fleet is up once a node is started. |
| Ctrl-C during a failover said `unreachable`, and to check `--addr`. | It says `canceled`, and that the failover goes on. |
| So did a failover or drain with the directory down and a short `--timeout`. | It says `no_directory`. |

Left as they are: `dev kill` and `dev pause` of a dead node say that they did it. A range with no leader is refused as `moved`. The
first writes to a new fleet state an unknown lag. `cell salvage` of a cell that is cut off is refused, though the command line can
reach it, and the reason given is `no_quorum`. `dev up` waits until its timeout for a cell that was wiped whole.

## Fault tests that had been changed

| Change | As strict? | Done |
| --- | --- | --- |
| `reshape` was split over two fleets (062) | No. Nothing moved ranges that had just split. | It runs whole again. See below. |
| Drills skipped ranges too thin to find a key in | No. It hid the endless splitting of 062, which has since been fixed. | Such a range fails the drill. `chaos` with `--split-size=300KiB` passed three rounds. |
| Deaths were forgotten as each scene began | Not quite. One between a scene's check and the next scene was missed. | They are forgotten only after a scene that does not check. |
| The courier's order was not checked after a change of leader | No, though the promise is rightly narrower (120). | Only the first round trip's commands may be overtaken, and each must run once. |
| `TestHealingFreesWhatIsUnderWay` starts a read first | Yes. A writer with no reader blocks on a real network too. | |
| The `trusted-disk` bug follows a new argument | Yes. It plants the same code. | |
| `directory-down/old-disk` waits for new standbys first | No, but the old scene demanded service that P20 rules out. | |
| Planted bugs are sought with audits off (061) | No. It shows that the check can fail, not that the usual drill would catch the stale read. | |
| The checker tells two failovers of one cell apart | Nearly. If an old home answers after its heir has, its lists are no longer compared with the others for a prefix. | |

## Audits now yield, and that was not shown to be enough
An audit paused for 10 ms after each 256 KiB, however long those had taken, so the shorter a node was of processor, the larger
the audit's share. The pause is now 19 times what the chunk took, waiting included, between 10 ms and 5 s. A fixed slower rate was
the other option, but no one rate suits both an idle node and a starved one.

| `reshape` whole, with the race detector | |
| --- | --- |
| Any core, a new seed | Passed, in 109 s. |
| Two cores shared with that load, and the seed that failed in 062 | **No verdict.** All four scenes were played by 1,314 s. Checkout had not closed its books when the run was ended at 1,500 s. |

The second had 1,411 elections, and looks like the first failure, on cores that were probably more crowded. It was not run again. Until the test has been run on
two cores of its own, the starvation in 062 is open.
