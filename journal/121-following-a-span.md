# How the client follows a span

## The problem

A key's home can change in two ways. A planned move freezes writes, and the whole stall must stay under a second, so the
client may add little. In a failover the old home is dead, or alive and wrong, and cannot be the one to redirect. The
directory may be down through either, and is never to be on a request's path.

## The options

| Option | Against it |
| --- | --- |
| Clients ask the directory | It is then on the path after all, and a new client cannot start without it. |
| The old home's refusal names the new one | Nothing for a failover. While frozen, the old home does not yet know. |
| Nodes forward to the home | A second place for a write to be in doubt, and it hides an 80 ms hop. |
| **Every node answers from its cell's copy of the map; a client in trouble asks the span's other cells** | Polling. |

Records of spans are ordered by epoch and revision, so the client may ask anybody and keep the newest. After "not home" or
"no lease" it asks the standby's cell at once, and otherwise after 250 ms of silence. The pause grows from 20 ms to
500 ms. The first answer also brings the standby's routes, and the client connects to their leaders while it waits.

In simulated time (`go test -v -run 'PlannedMove|FailoverIs|Abroad' ./client`), until 1,000 waiting writes are answered:

| After | Time |
| --- | --- |
| a move, with both cells near | 8 ms |
| a move away from a cell that is 80 ms off | 20 ms |
| a move to a cell that is 80 ms off | 107 ms, of which 80 are the writes' own round trip |
| a promotion, a minute after the home went silent | 148 ms; the bound is 600 |

On real processes (three cells of three nodes, no delay between them, 5,000 writes a second, a machine with a load average
of 77), a drain and a failback stalled a range for at most 141 ms. The directory's log shows 120 ms of freeze. With
80 ms round trips and 0.1% loss made in user space, and writers at a gateway in each cell, the twelve writes that met a
move took 447 to 616 ms, of which the freeze was 300 to 420. None was lost or doubled.

The search for a leader within one cell takes exactly the simulated times that it did before. `BenchmarkStart`, in
five interleaved runs on that busy machine, went from a median of 1,829 ns a request to 2,015. So one goroutine starts a
tenth fewer a second. The CPU time of those runs did not change (medians of 6.1 and 5.6 s, with a spread of 1.8).

## Smaller choices

- **A replaced home's answer is not believed.** Its "ok" was true when it was given, but the write may be among those
  that were dropped, and has by now been sent to the heir too. It leaves the request in doubt, and the heir decides.
- **Writes that wait for the standby have lanes of their own.** A lane in trouble sends one request at a time. Had that
  been a waiting write on a dead link, it would have held up every ordinary write to its range.
- **A pinned request takes only its cell's word.** If the client refused from what it knew, then pinning a request to an
  old home would test the client, and not the fence.
- **A new standby must catch up with the old one** before the client believes it, so that reads do not go backward.
- **A cell may hold three quarters of the memory that is left.** The old rule, half for each range, lets a dead cell with
  many ranges take nearly all.
- **Doubt starts a round trip later for a far cell.** Otherwise every request over 60 ms sets off a round of questions.

We removed each of these but the second in turn, and a test failed each time.

## What we got wrong

- At first each range asked the other cells for itself. With 64 ranges in a silent cell, one client put 4,769 questions to
  the healthy cells in five seconds. With one asking for its whole span, it is 61.
- A pinned write was ended as soon as its cell said that it was no longer the home. If that news outran the refusal of the
  attempt itself, the outcome was "unknown" when it could have been "refused". It showed in one run of a test, under the
  race detector. Such a write now waits for its answer, and the test forces that order.
- A connection could have 16 questions under way, and then was not read. An unknown table holds one for up to a second, so
  a few typing mistakes at a gateway could have stopped everybody's commands. Beyond 16, a question is now answered from
  what the node already knows.
