# The stale read that got away

## The problem
All thirteen drills passed the first time that they ran. That says nothing until they are seen to fail, so each of four
planted bugs was given the scene that ought to catch it, for three rounds.

| Planted bug | First try |
| --- | --- |
| Forget a retry record | 414 retries differed |
| Trust an old disk | 156 reads missed an acknowledged write |
| Acknowledge before the sync | 134 reads missed an acknowledged write |
| Read without confirming leadership | **Passed** |

The third needed a scene of its own. Killing a process keeps the page cache, so an unsynced write survives. Hanging every
disk for half a second first keeps the writes from reaching the kernel at all.

## Why the fourth passed
The scene was the classic one: pause a leader, cut it off, write elsewhere, wake it, with a client beside it. We had assumed
that more load makes a bug more likely. Here two good things hid it.

- **The client is too careful.** Once it doubts a leader, it sends one request at a time. It had nearly stopped asking.
- **A busy range is safe by accident.** A read waits for the writes that were evaluated before it. A deposed leader always
  wakes to some write that can never commit, so its reads never return, confirmed or not.

## What we changed
| Step | Rounds in which the bug was caught |
| --- | --- |
| The scene as first written | 0 of 3 |
| Callers that speak the protocol to one node, whoever leads; the read goes to a table with no load | 1 of 9 |
| That read has a connection of its own, and is sent before the leader wakes | 2 of 6 |
| The pause lasts only until the key has been written elsewhere | 9 of 12 |

In the second step the read was waiting for one of the caller's eight connections, all held by doomed writes, until the
leader had noticed that it was alone. In the third, our explanation is that an audit, which is a write, fell due during
the pause. The test of this bug therefore turns audits off.

The aimed callers stayed in every drill. They also test that `moved` really means "did nothing": each run now has thousands
of refused writes that must never appear, where it had hundreds.
