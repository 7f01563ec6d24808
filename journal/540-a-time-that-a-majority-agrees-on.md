# A time that a majority agrees on

> **Superseded in part.** Since [6021](6021-doubt-time-that-nobody-watched.md), a majority alone cannot move the time far ahead.

2027-01-01. Status: current.

```
go test ./internal/replication/celltime
go test ./internal/lab/sim -run 'Story.*(Clock|CellTime)'
cellstone drill wrong-clock
go test -overlay "$(go run ./internal/lab/mutants/overlay own-clock)" ./internal/lab/sim -run 'TestSeeds$'   # the old behavior: it fails
```

## The problem

A range's time was the greater of its leader's wall clock and its own last value. That makes an expiry final, since a key that one
leader found expired cannot come back under the next. It also made a mistake final. In outside use, one node's clock was a day ahead
for 3 s. Afterwards a quarter of the keys that were set to expire in an hour vanished at once. From 15 minutes on, half of the writes
with `NewRequestID` failed. Clients took the wrong time from those refusals and carried it to healthy cells. A later failover stated a
cut-off in the future, and an ended job was forgotten.

Our tests missed this for two reasons. The simulation stepped clocks by 3 minutes at most, and once any clock had stepped, it excused
every early expiry and every refused request ID.

## How others solve it

| System | What it does | What a wrong clock costs |
| --- | --- | --- |
| [CockroachDB](https://www.cockroachlabs.com/blog/clock-management-cockroachdb) | Nodes measure offsets in their heartbeats. A node exits if it is near the maximum offset from half of its peers. An optional check exits on a forward jump. | The node. Until it is noticed, it goes on making timestamps. |
| [TigerBeetle](https://tigerbeetle.com/blog/three-clocks-are-better-than-one/) | Marzullo's algorithm finds the interval that a majority of clocks agree on. The local time is clamped to it, and the monotonic clock carries it forward. | Nothing while a majority agrees. Without one, the cluster [may stop](https://docs.tigerbeetle.com/coding/time). |
| [Kudu](https://docs.cloudera.com/runtime/7.1.0/troubleshooting-kudu/topics/kudu-ntp-clock-synchronization.html) | Trusts the error bound that NTP reports, and refuses to run if that is over 10 s or unknown. | The node. It cannot see a time source that is confidently wrong. |

## The options

| Option | | Result |
| --- | --- | --- |
| Use the wall clock | measured | The mutant `own-clock`. 8 of 36 cell seeds fail, and 6 of 16 fleet seeds. |
| Monitor offsets, and step down or exit | derived | Heartbeats at rest are 400 ms apart, and one entry is enough to do the harm. |
| Also compare the wall clock with the monotonic one in each iteration | derived | It catches a step, but not a node that starts wrong. A node that stops serving is also a second failure: with one of three dead, the range stops. |
| Let followers reject entries whose time is too far ahead | not built | A follower with a slow clock would then reject good entries, and jobs, loans and certificates would not be covered. |
| Cap how far a range's time can advance in one entry | derived | A range that was idle for a day must advance by a day. |
| Let a range's time go back | not built | Expired keys would return, and versions would not rise. What was deleted stays deleted. |
| Take the time from the cell controller | derived | It is one machine, and ranges must serve without the metadata range. We use it only for nodes that have no peers. |
| **Keep a time that only a majority can move** | measured | Chosen. See below. |

## The design

A node keeps one number, the *origin*: the time of day at which its monotonic clock read zero. The cell time is the origin plus the
monotonic clock. The wall clock is only a vote on what the origin should be. So there is nothing to detect in time. This is TigerBeetle's
idea, with one difference: when no majority agrees, we keep the origin and go on serving. We can, because no order of writes rests on it.

Each heartbeat carries the sender's wall clock, and echoes a stamp of the receiver's, as in NTP. The receiver so learns an interval that
certainly holds the sender's clock. With n voters and k = n/2 + 1, let L be the latest time that k clocks have certainly reached, and U the
earliest that k have certainly not passed. The cell time is moved into [L, U], if k clocks agree to within 100 ms with where it lands.

```
                        true time                               a year on
A, B right, C wrong        A B                                      C
                          [L U]             The cell time is inside already.

A dead, C wrong              B                                      C
                            [L                                      U]
                                            It is inside, so it runs on by the monotonic clock.

All three stepped                                                 A B C
                                                                  [L U]    It follows.
```

Any k clocks include a right one, so the cell time only ever moves toward a right clock. A slow network widens the intervals, and so
weakens the corrections. It adds no noise: on a healthy node the cell time stays exactly on the node's own clock, or at the median.

**Starting.** A new process has no origin, and its leaders evaluate nothing until it has one. It takes the time of the first peer that has an
agreed one. Otherwise it needs a majority of the clocks that it can *reach*, two at least, because a range can have its quorum while most of
the node's peers are down. If only two can be reached and they disagree, it waits a second and takes the earlier. That is the one case in
which a single wrong clock is used. A restarted replica of three needs both of its peers anyway, so this takes a third fault or an operator's override.

**One and two nodes.** Such a cell has only its metadata range, with one voter, and uses its own clocks. A founder with a wrong clock can
move that range's time, which nothing reads: the range has no expiries and no dated IDs, and sends no stream.

**Leading.** A node whose clock is wrong could lead safely. It hands over all the same, because it is a poor place to depend on: if it restarts,
it needs a peer to learn the time. It uses the mechanism that a slow disk uses, so it still leads where nobody else can.

**Status.** Each node reports its own wall clock minus its cell time. That replaced the controller's comparison of every node with its own
clock, which named all the other nodes when the controller's clock was the wrong one, and which was switched off in the directory.

**Clients.** A correction now applies only to the cell that made it, and runs on by the monotonic clock. We also found that a client
that is less than a minute ahead is accepted, and shortened everybody's 10 minutes by that much when its ID was forgotten. A range now
keeps a set of deduplication records until the newest ID in it is a whole window old.

## Cost

No frames are added, except one reply to each heartbeat of a node that has just started. A heartbeat grows by about 38 bytes (derived). Idle
ranges stay quiesced, which every simulation run checks. Each iteration of the event loop reads one more clock and does an addition.

We could not measure a difference. These are the processor times of six nodes together, in two runs each on a very busy machine:

| | Before | After |
| --- | --- | --- |
| 20 s, idle | 1.94 s, 2.32 s | 2.15 s, 2.21 s |
| 5 s of `bench checkout --rate 20000` | 14.2 s, 14.7 s | 14.0 s, 14.5 s |

## Evidence

The simulations now make one clock of a cell jump by up to a year, and compare every range's time, every refusal of a request ID, every
cut-off and the dates of jobs and loans with the true time. They excuse an early expiry only if two clocks of one cell were wrong together.

| Mutant | Seeds that caught it | As |
| --- | --- | --- |
| `own-clock` | 8 of 36 cell seeds, 6 of 16 fleet seeds | A range's time moved; a true date was refused. |
| `own-clock-at-start` | 2 of 36 cell seeds | A range's time moved. |
| `own-clock-for-jobs` | 5 of 40 job seeds | A job or a loan had a wrong date; a loan ended early. |
| `client-clock` | None of 36 cell seeds; seed 4 of a later build | A true date was refused. |

Those counts are from before the change landed. At commit `47ddd08` we ran these new seeds:

| Simulation | Seeds | Result |
| --- | --- | --- |
| Cell | 2,000 from 5410000, with 2,027 jumps | Three failed (5411626, 5411828 and 5411988), all by a trim of the log in the middle of an apply. That is journal 504, and has nothing to do with clocks. |
| Fleet | 200 from 5420000 | All passed. |
| Jobs | 200 from 5430000 | All passed. |
| Fleet with jobs | 100 from 5440000 | All passed. |

With real processes, the drill `wrong-clock` passed on three nodes, and on six with TLS. Its longest stall in three runs was 133 ms, on a
very busy machine. With the mutant `own-clock` it finds ranges that date writes a year ahead.

## What we got wrong on the way

- **The first version handed over leaderships at once.** When all the clocks of a cell stepped together, each node looked wrong until its
  peers' next heartbeats came, and leaders moved for nothing. Two existing stories failed, because a lag became unknown. A node now waits
  for one lifetime of a vote, 2 s. That costs nothing, since its clock dates nothing.
- **A wrong clock was first reported as "unfit", like a slow disk.** The controller gives such a node no replicas, so a wrong clock on the only
  spare would have held up repair for ever. It now bars only leading.
- **We meant to use one-way readings,** to save the echo. A process that wakes from a pause reads old heartbeats from all its peers, and
  would find that a majority is behind. `TestLateMessagesMoveNothing` has that case.
- **We meant to break a tie between two clocks with the ranges' stored times.** If those are ever ahead, the only clock that passes is one
  that is wrong and further ahead, which is the worse mistake.

## What is left

One node's clock no longer makes the ranges of a cell disagree about the time, so the simulations get that case only from monotonic
clocks that drift, and from clocks that step together. The mutant `range-watermarks`, which needs it, is still caught.

If most clocks of a cell are ahead together, its ranges stay ahead, as before. A vote among cells could prevent that, but no request may
wait for another cell, and it would not help a cell that stands alone.
