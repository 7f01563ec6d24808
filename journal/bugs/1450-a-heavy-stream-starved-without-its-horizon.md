# A heavy stream starved without its horizon

- Bug: review-1450
- Status: fixed
- What happened: In the simulation, on a link of 2 Mbit/s with a round trip of 1.4 s, a stream with a backlog advanced by 6 s in 90 s. Before the fix of review-1446 it advanced by 15 s.
- Test: `TestStoryAHeavyStreamGetsItsShareThoughARoundTripTakesSeconds` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [1446](1446-the-horizon-held-back-a-stream-with-long-round-trips.md) found this. That fix caused it.

**Cause.** That fix dropped the horizon while a round trip took over 1.5 s. The stream then lost `backlogWindow`, and no longer held back the ranges whose entries it could not apply yet.
It got about half of the 32 KiB for each round trip that the documents state. A link that the streams saturate by themselves has such round trips now and then too:
`TestStoryStreamsShareASaturatedLinkAndThenDrain` narrowly failed in seed 7009, one of 20.

**Fix.** At such round trips the stream keeps its horizon, but at least two round trips ahead. A light stream can therefore still catch up. The heavy one advances by 15 to 17 s in 90 s again,
and the other story passes in seeds 7001 to 7020. With real processes, the two tests of streams behind `tc tbf` pass.

**Cost.** At such round trips, a stream with a backlog again has 16 KiB more in flight.
