# A disk that only looked hung

2027-01-01. Status: current. Commits: "multiraft: time a write from its own start, ..." and "multiraft: do not take a long pause of the process for a hung disk".

```sh
go test ./internal/replication/multiraft -run NotBlamedOnTheDisk
```

## The problem

A write that has been under way for a second makes its node sick for 5 s. In two cases that second was not the disk's.

1. **A restart.** In the runs of [595](../595-the-promises-on-separate-machines.md), each such verdict came 1.0 to 2.4 s after the node had joined its cell, and
   reported a wait for the log of almost exactly that time. The first sync starts at the end of the event loop's first iteration, but was timed from the
   start of it. That iteration reads the committed entries of every range, and took 235 and 344 ms in two restarts of a small local fleet (*measured*).
2. **A pause.** We found this while checking the first. One of three pauses of 1.5 s under load ended with the verdict `disk` (*measured*). When
   the process resumed, the event loop ran before the goroutine that had long since finished the sync.

The simulation could not show the first, because its iterations take no time. So `multiraft` now has a scripted test, whose clock advances within one.

## The options

| Option | | |
| --- | --- | --- |
| **Time a write from when it is started** | *Tested* | It fixes the first case, and removes a parameter. |
| Give no verdict while the log is being replayed | *Not built* | A disk that really hangs at a restart would go unnoticed. |
| Take every lateness of the loop off the wait, as is done for peers' silences | *Not built* | A loaded node is always a little late, and would be slower to notice a hung disk. |
| **Time the waits afresh after the loop was 500 ms late** | *Tested* | It fixes the second case, and changes nothing for a node that keeps running. |

Lifeguard (Dadgar and others, 2018) has the same idea for failure detection: a process that was itself slow must not blame what it was waiting for.
The price is that a disk which hangs during a pause is noticed a second after the pause has ended (*derived*).
