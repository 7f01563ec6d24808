# Separate batches slowed Redis pipelines

- Bug: spare-1, caused by [5567](5567-redis-gets-were-stored.md)
- Found by: an independent test of that fix
- Test: `TestALongPipelineOfSmallReadsAndWritesSharesRoundTrips`

64 clients pipelined GETs of 300 bytes with counters of the same tag. They got 684 answers a second where they had got 30,253, and half of their commands were refused.

A lane mixed reads with writes only for values of up to 256 bytes. We had thought that only the alternating pipeline would pay for that. But a batch ends at the first command that it can neither take nor pass, so all of the tag's clients shared one command for each round trip.

A lane in which over eight commands wait now mixes them, unless it has just read a value of over 32 KiB.

At first a lane remembered such a value until it was empty. The same independent test showed that one GET of 40 KB then slowed a busy tag for good, from 25,000 answers a second to 600 (spare-3).
Only the last batch of reads now counts, as `TestOneLargeValueDoesNotSlowTheRestOfAPipeline` shows. So large values that come among small ones can be stored too.

**Cost.** Those values are stored, as they were before 5567, so wire-1 stays marked for them.

To pass over a whole connection would store nothing. But that keeps the order only if all its commands are for one tag, so pipelines that also touch another would be as slow. We did not build it. The whole fix is a transaction whose reads are left out of its retry record.
