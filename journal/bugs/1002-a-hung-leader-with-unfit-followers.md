# A leader whose disk hung kept its range because its followers were unfit

- Bug: replication-6
- Status: fixed
- What happened: A leader with a hung disk answered nothing, and did not hand over, because one follower had a wrong clock and the other was low on space.
- Test: `TestStoryALeaderWhoseDiskHangsYieldsToFollowersThatAreOnlyUnfit` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In the simulation, no node served the range for 40 s. The same two followers served it if the leader was killed.

## The cause

Fitness is one bit, and a leader handed over only to a fit replica. Its heartbeats kept the followers from campaigning.

## The fix

If no follower is fit, a leader whose disk has hung for a second hands over to one whose disk has lately been at least three times quicker. A flag for "hung" in heartbeats would not do:
if every sync takes over a second, each node is hung part of the time, and the leadership would go round in circles. The comparison needs no new field.

## The tests

The story fails without the fix.

## The cost

None was found.

## Review

An independent review read the change, saw the stories fail without it, and found no fault.
