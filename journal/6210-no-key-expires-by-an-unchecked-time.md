# No key expires by a time that some cell could refute

- Repeat: `go test ./internal/lab/sim -run 'StartAhead|UnderAMinute'`

## The problem

[6021](6021-doubt-time-that-nobody-watched.md) left three ways for wrong clocks to expire keys early. Each now has a story, which failed on its first seed.

1. Every clock steps ahead, and a cell and the directory restart. An independent test saw keys expire once in four runs on busy cores, although a third cell had kept the true time.
   A round of questions ended 400 ms after its first answer. The two that had started answered each other first, agreed, and became *steady*, which then outweighed the third for good.
   The script is lost, so that this was its cause is an inference. The story cuts the third cell off, which is the same as its being slow.
2. After a power cut of the whole fleet, two cells that were ahead outvoted one that was right.
3. Any step of up to a minute was followed, and a cell that started up to a minute ahead was confirmed.

## Cells that have only started

| Option | Why it won or lost |
| --- | --- |
| Wait longer for the other answers | A cut can outlast any wait. |
| A majority of all the cells | It is the second case. |
| Every cell must have the same time | One cell that is ahead would stop every other's ttls. |
| **Every cell must have answered, and none may be earlier** | Chosen. |

Waiting for everybody costs little, because a cold cell under a cold directory already stays closed while some cell is silent. A failover ends both waits. `cell vouch` does not end this one, and status then names `node accept-time`.
A cell asks at most four others, so in a larger fleet the directory, which now asks them all, settles the time first.

One cell that starts behind now stops the others' ttls after a power cut of the whole fleet, unless it is behind their stored times, as a clock that was reset is. That cannot be avoided: it looks the same as the second case.

## Small steps

The limit is now 2 s, for steps and for the agreement of two cells. A witness's time became an interval, from the question to the answer, since a slow link would otherwise dispute a right clock.

To hold every such step until an operator comes would stop a lone cell's ttls for good after a pause of 3 s. So a step of up to a minute that nothing settles is followed after ten times its length.
No ttl is set meanwhile, so a key loses at most a tenth of its ttl. Clocks that are slewed can take that much unseen anyway. A step that another cell has refuted is never followed.

| Option | Why it lost |
| --- | --- |
| Follow at once, and let the ranges catch up at 10% | A fleet would refuse ttls for minutes, and then expire them early, although the other cells know better. |
| Never move a range's time, and refuse each older key for the length of the step | It needs no operator and refuses least. But each range would keep a list of steps, and convert every expiry by it, in streams and backups too. Not built. |

## What went wrong

- All the wall clocks of a cell that held a step off counted as wrong, one after another, so leaders moved. A clock that agrees with the held time is now fit to lead. Two stories showed it.
- I first had a cell refuse ttls once it was 2 s *behind* the others, since what it dates then expires early when its clocks are put right. `TestStoryVersionsRiseThoughTheNewHomesClocksAreBehind` failed:
  after a failover to a cell that was 45 s behind, every order with a ttl was refused. That limit stays at a minute. To date such keys by the other cells' time would make them late instead, for as long as the clocks stay behind.

## What cannot be known

- **Every party starts ahead.** Take a fleet, or a lone cell, that is stopped for a day, and one that is stopped for a minute while all its clocks gain a day. Their disks, clocks and messages are the same.
  The first must expire its keys with no operator, so the second does too. One cell that kept running, or starts with right clocks, tells them apart, and is now always heard.
- **Clocks that gain under a tenth.** A time service that slews a clock slews the monotonic clock too, so nothing on the machine can show it. Asking other cells all the time would show it in a fleet, and was not built.

## Cost

- After any cold start, and no longer only one of over a minute, calls that depend on a ttl wait for the other cells. That is a round trip if any is running, and otherwise a second or two after the last is up.

## Tests that changed

- `TestSmallStepsForwardCountTogether` steps by 1.5 s, and not 50 s. Its second half became a test of its own.
- In `TestOtherCellsSettleTheTimeOfACellThatStarts`, a cell that was 5 minutes behind was outvoted. That is the second case, so it is now a day behind, and a new case demands the wait.
- Two stories stepped a whole cell ahead by 30 and 60 s, and needed it to follow. An operator now accepts the step.

## What remains

- A cell that is under a minute behind the others dates keys that much early, unless the range had been running. Its ranges could take the others' time as a lead, but a standby gives up its lead, so that needs a design.
- Most of a lone cell's nodes can restart ahead and agree before they hear a survivor that is cut off. The survivor then follows them.
- Some stories of restores start a cell up to a minute ahead, only so that it is not behind. The other cells now put it right.
