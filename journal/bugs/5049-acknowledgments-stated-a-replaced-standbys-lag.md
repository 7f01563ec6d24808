# Acknowledgments stated a replaced standby's lag (recorded-1)

**Found by** an independent check of the clients' record. A partition began just after the directory had replaced a standby. For the rest of its lease the home stated the old standby's lag of 90 ms.
A failover then dropped 7.5 s of writes, in a table with a lag limit of 2 s.

**Cause.** An incoming copy becomes the standby without the home's knowing. Leases and `wait_remote` allowed for that. The stated lag and the lag limit looked only at the standby.

**Fix.** A range *counts* an incoming copy once that is complete and close behind, and stores this. From then on it goes by the slower of the two.
The copy reports when every range has said so, and it has all that they wrote before. Only then does the directory replace the standby.

We considered three other rules, and built none of them.

| Rule | Why not |
| --- | --- |
| Count the copy from the start, or from the range's last page | A slow backfill would stop the writers of a table with a lag limit, though its standby is current. |
| Count it from its first confirmation, and tell nobody | The link can fail between the copy's completion and that pull. |
| Announce the swap in a revision, and wait for the home to enact it | It is as safe, but needs another revision of the span, and a way to take the announcement back. |

**Tests.** `TestStoryAnAcknowledgmentStatesTheLagOfAStandbyThatItsHomeHasNotHeardOf`, `TestAnIncomingCopyCountsInTheLagOnceItHasBeenCloseBehind`, `TestAStandbyIsNotReplacedByACopyThatItsHomeDoesNotCount`.

**Cost.** A replacement takes another pull or two. If a counted copy is cut off, a lag limit refuses writes until the directory gives that copy up.
There is one more flag in a range's state. The path of a write gains a loop over at most two followers, which we did not measure.
