# A failover does not wait twice for a lease

## The problem

A failover waited 8.8 s from its fence, even for a cell that nobody had renewed for an hour. With a standing order of 5 s, that would be about 16 s from a cell's death to its next write.

## The rule

Every lease comes from the directory, or from all of a span's followers. Both already note their last renewal of each home, for the possible loss. The wait now counts from the latest of these:

- the directory's last renewal, its leader's start, the last change of standby, and the last word from the home;
- each standby's last renewal, its span manager's start, and the last moment at which its cell may have gone back.

It is the whole 8.8 s if the directory has not heard the home in this era, or may have a rival. A vouch says that the rival is gone now, not since when.

The first guess was that the wait could fall to nothing. But it also lets each receiver audit its copies, so that a gap calls the failover off. So it is never less than 2.5 s, and a short wait ends with another poll of the standbys.

| Among the directory's model cells | Before | After |
| --- | --- | --- |
| A home that has just died | 10.0 s | 9.3 s |
| One that has been dead for a minute | 10.0 s | 3.8 s |

## Tests that were tied to the old wait

Twelve files in `internal/multicell/directory/testdata` record the new times. In two scenes a fault had to fall within the wait, and no longer did:

| Story | Before | Now |
| --- | --- | --- |
| `interrupted`: a new leader finishes a failover | The leader stops after 5 s, for 15 s. | It stops after 2 s, for 18 s. |
| `witnesses`: nobody joins without `--others-stopped` | | The standby gets a new span manager, so that the failover waits in full. |

`TestFailOverSalvageAndFailBack` still passed, but had only 3 s in which to restart the directory. It now restarts the directory's leader first, which gives it the whole wait again.
