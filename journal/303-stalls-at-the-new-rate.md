# Stalls at the new rate

Thirty nodes hold ten times what they did (301), so the failover drills now run at 31,000 writes/s, and keep 23 of the machine's 32 cores
busy. The medians hardly moved. The worst rounds did, to as much as 2 s; [the table](5780-measurements-that-newer-ones-replaced.md#elections) has every run.

## What we know
- Two runs in which nodes logged their own lateness had no round over 219 ms, and next to no lateness but the pauses themselves.
- In the two runs with the worst rounds, the host withheld 413 and 130 s of CPU. In the two good ones, 13 and 43 s. But a bad
  run had only 51, before scans stopped spilling on the host's goroutine (185).

## What we guess
A node that was kept waiting is patient with its peers for three times as long, and forgets slowly. Once it has been over 150 ms late, a
pause counts as a whole second of lateness (161), so a node that was paused in one round may wait 2 s for a silent leader in the next. An
election needs both followers, so the more patient one decides.

## What to try
Count only lateness that repeats. Or let a patient follower believe a candidate, once it too has heard nothing for a plain silence. The
same timers keep a crowded machine from an election storm, so we counted new terms in 60 runs of the story of three starved nodes, which allows 120.

| | New terms |
| --- | --- |
| As it was | 29 |
| Count only lateness that repeats | 132 |
| Believe a candidate after a plain silence | 37 |
| Both | 140 |
| **Believe a candidate, and let patience fade in 2 s of being on time, not in 10 s of any time** | 41 |
| The same with 1 s | 42 |

Counting repeats was our favorite, and failed: a starved node took too long to learn. The chosen rule is `8fcca95`.

**We have not shown that it helps.** The two versions took turns, three times each, on a host that withheld little. The worst stalls for a pause were
290, 197 and 186 ms before, and 409, 214 and 190 after. For a dark domain they were 222, 202 and 328, and then 218, 196 and 397. Neither had a stall of seconds, so those
may have been the host's doing alone. We kept the change for what it does by arithmetic: a hiccup of half a second now slows failovers for about 5 s, and did for 27 (*derived*).
The runs on two real cores have not been repeated.

## A second wrong guess
Ten thousand seeds passed before the store changed. Afterwards seed 3811 did not. A leader began a swap in which two of the three incoming
voters were up, but had lost their disks. With no majority there could be no leader to send them copies. A swap now waits until its
majorities are in step. The bug was old, and new timing found it.

Of 300 fleet seeds, 199 failed too. A directory was restored to the middle of a failover, learned that the spans had been promoted, and
ended it without writing the dead cell off, so a span kept a dead standby for good. Neither seed has a story yet.

Fleet seed 1197 was the check's fault. It demanded the write-off of a cell that held no span, and was destroyed before any survivor had
heard of it, from a directory restored to before it came.
