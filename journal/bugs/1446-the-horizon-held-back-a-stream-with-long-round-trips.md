# The horizon held back a stream with long round trips

- Bug: review-1446
- Status: fixed
- What happened: In the simulation, with a round trip of 2 s and writes of 6 KB/s, a standby fell 41 s behind in 80 s. Without the horizon it stayed 3 or 4 s behind.
- Test: `TestStoryALightStreamKeepsUpThoughARoundTripTakesSeconds` in `internal/lab/sim`
- Found by a random generator: no

An independent review of the partial fix of [1045](1045-many-ranges-on-a-saturated-link.md) found this. That fix caused it.

**Cause.** A stream with a backlog fetches only up to its horizon, which is as far ahead as the stream came in the last 2.25 s. It comes about that far in each round trip.
So the horizon grows only if well over one round trip fits in 2.25 s. Otherwise the stream stayed near its least pull of 4 KiB for each round trip, with most of its window unused.

**Tried first.** Measuring the stream's advance over two or three round trips ended the growth of the lag. But at a round trip of 3 s, the lag still reached 17 s before it fell.

**Fix.** A stream has no horizon while the last round trip of its oldest range took over 1.5 s (`maxStrideTrip`). Its window is close to the least by then, and still bounds the link's queue.
The lags at round trips of 2, 3 and 5 s are now about what they are without a horizon. `TestStoryStreamsShareASaturatedLinkAndThenDrain` passes in 8 seeds of 8.

**Cost.** At such round trips, a stream may again fetch entries that it cannot apply yet. Between 1 and 1.5 s the horizon grows slowly, so the lag reached 8 s, instead of about 3 s, in the first 20 s after the delay began.

## Review

An independent review found that a heavy stream starved without its horizon, and replaced this fix ([1450](1450-a-heavy-stream-starved-without-its-horizon.md)). The test here is unchanged, and fails if both fixes are left out.
Review-1300 did not return: in 20 new seeds, each run with one of the two fixes, no lease ran out, and the queues together stayed under 3.5 s. Once the link was wide again, a backlog of up to 15 MB drained in 3 to 5 s, with or without this fix.
