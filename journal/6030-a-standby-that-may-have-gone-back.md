# A standby that may have gone back

**The problem.** A standby that is restored as a whole agrees with itself, and only its home can tell that it lacks accepted jobs and writes that waited for it.
With the home gone, the directory guessed, from earlier reports and from how long the standby's processes had run ([945](bugs/945-a-new-directory-leader-and-a-restored-standby-of-jobs.md), [5724](bugs/5724-a-restored-standby-dropped-jobs-with-no-warning.md)). The guess was wrong in both directions.

- It missed a restore to a time when the directory heard neither cell (probe-2: 8 of 8 jobs went unnamed), and one that lost only the last second.
- After a quick rolling restart, a stream at rest recalled a lag longer than any process had run. Lag and uptime grow alike, so the failover was refused for ever.

Two suspects had the same root. A standby with nothing since a move had no watermark to be held to ([5505](bugs/5505-one-range-went-back-during-a-failover.md)), and the guard against an expired key's return went by the start of the asked node ([5303](bugs/5303-an-expired-key-returned-at-a-restored-standby.md)).

**The rule.** Old disks always come with a cold range, and restarts in turn never do. The stream table's ranges now count their reopenings, and a head stores the count at which each member was last verified.
Any disks therefore have a count below the one that they will have once they run. `fleet.Verification.MayHaveGoneBack` is the one answer. The uptime, the directory's memory of watermarks and the age of the last trust are deleted.

## What verifies a copy

| Option | Result |
| --- | --- |
| Any comparison that finds no loss | Too weak. A range does not store a follower's position before it acknowledges a write that waited for it, so its next leader may find no loss. A home that is restored too finds none either. |
| The copy has caught up with a serving home | Sound, but on a saturated link it takes as long as the lag, which may be minutes. |
| The home holds its lease (built first) | A pull asks for no lease, so a new table's standby stayed unverified for a second after it was ready. A story showed that by an unexpected write. |
| **Every range of the home is open, and the copy has all that it was sent** | It takes one round of pulls, however long the backlog. |
| **None of the copy's own ranges has been cold in its epoch** | It is needed too. Otherwise the old home of a move, which has had no pull yet, would be doubted with no restart at all. |

An incoming copy replaces a standby, and a span moves, only once it is verified.

## A cold start during the failover

The home may serve for 8 s after the standby's last report, so a restore into that wait can lose jobs, and still have the stated watermark.

| Option | Result |
| --- | --- |
| Check the count again at the promotion (the first design, and built) | A plain power cut of the standby then left the new home closed until `cell adopt`, with an uncertain salvage. Three existing stories demand that it opens, and they are right. |
| Poll again after the wait | The standby can go back after any poll. |
| **Seal the standby:** once it has stored the fence, it copies but confirms nothing | Any disks with the seal have all that was confirmed. Only disks from before it close the new home. |

The seal costs a home that is failed over while it runs its last 8 s of jobs and waited writes. Their outcome is unknown, and they are usually kept.

## What is still stated

A restored standby is a prefix, and its marks go back with it, so its lag and cut-off stay true. The failover states both, and `--max-loss` still holds. Only the possible loss is withheld.
Every promoted range is now checked against its receipts, and for having joined the stream, unless the cut is uncertain. A standby that left no end in its stream has an uncertain cut.

## Reboots in turn

The story of the rolling restart passed at once with processes, and failed on 1 of about 30 seeds with machines. A rebooted machine had won its election back, and had no mark on its new clock, although the other replicas had.
Each node now echoes a stamp of its span manager's, which bounds when it read its clock. A receiver that knows no lag takes it up through another replica's clock, overstated by up to 3.3 s.

**Tests.** The stories in `unverified_test.go`, `TestACopyIsVerifiedOnlyOnceItHasAllThatItWasSent` and `TestAStandbyThatHasBeenColdShowsNoKeyThatHadExpiredByThen`.

**Cost.** A failover needs `--accept-unknown-loss` whenever the home is lost and the standby starts cold. So does one to a standby that started cold after its stream had broken with answers on their way. The stories that expected a bound there now expect the refusal, and then the same lag, cut-off and rows.
