# A relay brought a lease to a home that had been failed over

- Bug: review-2863
- Status: fixed
- What happened: In the simulation, a home was cut off and failed over, and its heir was restored to before that. The two reached only a third cell, which knew of the failover and still relayed a lease. The old home answered a read.
- Test: `TestStoryNoRelayBringsAFailedHomeALeaseFromItsRestoredHeir` in `internal/lab/sim`
- Found by a random generator: no

This broke P7. An independent review of [2501](2501-a-long-link-that-narrows-can-cost-a-lease.md) found it, and the relays of that fix brought it.
It is [2743](2743-a-failed-home-beside-its-restored-heir-loses-jobs.md) for two cells that have no link between them.

## The cause

A relay passed the follower's answer back unread. A restored follower grants by its old map until it has compared maps with another cell, and a relayed petition can arrive before that.
In a fleet of three, the old home soon hears of the failover from the third cell, because that is one of its standbys too. So the story holds back every call but the relayed petitions. Without that, 16 seeds passed.

## The fix

A relay drops each grant for an epoch that its own map knows to have ended. The story fails without that in three seeds of three.

It costs nothing: a relay only withholds a lease that the home would not have had without it. A relay that has not heard of the failover still passes the grant on, which is 2743.

A second reader went through the change and found no fault, but wrote no test to attack it.
