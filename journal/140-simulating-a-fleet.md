# Simulating a fleet

**The problem.** Streams, leases and the directory were written in half an hour, and worked in a demonstration. Their promises are
about rare orders of events, and a failover takes ten real seconds, so real processes would try only a few hundred in a day.

**What is real.** Hosts, stores, stewards, liaisons, envoys, receivers and the directory. The courier is not: its replacement
does all that `agent.World` allows, which includes delivering a command twelve seconds after its caller gave up.

## How to judge a history

| Option | For | Against |
| --- | --- | --- |
| The single cell's ledger, with Porcupine, once for each epoch | It exists. | An epoch starts from whatever the cut left, and a remote read has no place in it. It cannot say *which* writes were lost. |
| Read the stores of both cells at each claim | Exact. | An answer is given before the store has the entry, and the stores of a dark cell cannot be asked. |
| Lists: every write appends, and every read returns the whole list | Each answer shows an order, so nothing is searched. The lost set is a subtraction. | No conditional writes. The single cell has those. |

We took the lists. For the lag in an acknowledgment or a report there is no read to compare with, so the simulated courier notes
each write that it sees a follower's range apply.

## Choices that narrow what is checked

- **Drift.** Each monotonic clock runs at 100% to 110% of the observer's. That covers every ratio that leases allow, and lets lag be
  checked with no tolerance. It also means that a lag is true *on the slowest clock*. Adding 10% to every lag would remove the
  words in italics, and make every figure 10% worse for the sake of drift that real clocks do not have.
- **One cell fault at a time in each cell.** A cell's own nemesis strikes several times a second, so it is let loose for a spell.
  Links, clocks and operators are not held back.
- **A restore outlasts every connection.** What the directory sent before its disks were put back is dropped.
- **A cell is destroyed only if all that it holds is elsewhere too.** Otherwise the run could not end.

## Cost, and what it catches

A seed is about a simulated minute of 12 to 20 nodes. 80 seeds took 244 s of processor time on a crowded machine. In a profile no
part of the harness stood out but the comparison of replicas, at 14%.

| Planted bug | Seeds of 30 that failed | As |
| --- | --- | --- |
| `zero-lag` | 30 | lag understated |
| `no-fence` | 5 | two homes |
| `range-watermarks` | 8 | no prefix (7), a lost write (1) |

## Where the harness was wrong

We meant to mend each without loosening a check. An independent review found that two did. The check of the settled map is
back for runs that destroy no cell. Still missing is a run that must settle with one cell destroyed and another drained.

- A cell's nemesis could end with a node still draining. Three nodes, one draining, can place no copy, so the fleet never settled.
- The last answer for a list was taken to be the final read. A late duplicate could come after it. Now the last read at home is.
- After a cell was destroyed, a drained one was left drained, and a table with a lag limit rightly refused writes for want of a
  standby. The operator now fails the others back.
- A narrow link fixed each message's arrival when it was sent, so lifting the cap freed nothing. The queue now moves at the present rate.
- In 100 seeds no retry ever crossed an epoch, since clients gave up sooner than a failover takes. Only the count of happenings showed
  it. One client now does nothing but send old writes again.
- The settled map had to include all that any cell had ever stored, even a destroyed one. It must now equal each surviving cell's.
