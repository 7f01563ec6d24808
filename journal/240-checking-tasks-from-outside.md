# Checking tasks without the scheduler's word

The promises about jobs are about processes: two must not run at once, and none may be dropped. A scheduler that is wrong
about a process will also report it wrongly, so the drills listen to the tasks. They were written from the promises, beside the
scheduler and by another hand.

## Whose clock says that two processes overlapped?

| Option | |
| --- | --- |
| The observer stamps each tick as it arrives | A tick that is read late makes a dead process look alive. Our test machine had load averages of 100 to 400, so this would accuse the innocent. |
| Each probe stamps its own ticks | Exact on one machine, but it rests on a shared clock, which is what leases may not assume. |
| **The observer sends its time, and the probe sends it back** | An echo proves life at or after that time, however late it comes. A first message proves life at or before its arrival. |

With the third, every delay shrinks the interval in which a process is known to have lived. The price is that an overlap under one
beat, 50 ms, can be missed. A probe tells the last beat that it heard with each write too, so "sent after the successor began" is
as certain. No run has made a false accusation.

## A zombie is a poor test of the fence

A machine that wakes kills its tasks within about a tenth of a second, in which each sends a write or two, or none. So there are
three tests, from the most real to the most searching:

1. `frozen`: the whole machine wakes.
2. `unsupervised`: only the tasks wake, and write beside their successors for as long as we like.
3. In every scene, a probe hands its token to the observer, which writes with it the moment that a newer lease says hello. This
   also covers tasks that exited, whose permits may still be warm. In the first run it made 72 of the stale writes, and the tasks
   themselves 82.

Each write also reads the epoch that it replaces. That shows a stale write whose sender was killed before it could tell.

## Smaller choices

- **Probes work until they are told to finish,** not for a time. A scene can then take as long as the machine needs, and "every
  job ends" is still checked after each.
- **No job has a retry to spare.** The promise says "fail the machine until any retry limit runs out"; with a limit of none, every
  scene does.
- **The shop is inside the probe.** `cellstone drill loan` must work with no Go and no source, so the example's shop became a package
  that both the example and the probe serve. A test of its own runs the real example from its job file.
- **Restarts are judged only where a scene says that all is calm.** Demanding a cause for every restart would be stricter, but on a
  starved machine a lease can rightly run out.

## What we got wrong

- **`both_pools` could not fail.** The shop first asked for two cores of a node's 2.5, so it did not fit until the batch tasks had gone,
  whatever the pools said. It now asks for memory instead, and a planted bug shows that the check fires.
- **The first "grant before expiry" was nearly hidden by the fence.** It granted after 6 s of a 12 s lease. The scheduler then waited
  4.4 s for permits, and the old task died at 11.5 s, so the overlap was 647 ms. It now grants after 3 s.
- **The drills were too heavy for two cores.** With four ranges a node and 500 recorded requests a second, the nodes took all of two
  shared cores, and `drain` lasted 362 s, close to a wait's patience of 300 s. With one range a node and 100 a second it lasted 32 s.
  The first run was stopped after that scene.
