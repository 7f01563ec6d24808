# A failover ignored a gap that was found while it waited

- Bug: review-884
- Status: fixed
- What happened: a failover that began before a standby's gap was noticed stated a small loss, and promoted the copy with the gap.
- Test: `TestStoryAFailoverIsCalledOffForAGapThatIsFoundMeanwhile` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [760](760-copies-that-went-back.md) showed it in the simulation. A range of the standby was trusted just after the failover began.

## The cause

The directory judged the standbys once, before it waited for the old home's leases to run out. A receiver audits its ranges only every 2 s, and cannot
audit one that has no leader.

## The fix

The directory looks at the standbys' latest reports again after that wait. If one is damaged, the failover is called off, or with
`--accept-unknown-loss` its loss is recorded as unknown. A range that goes back later still is a loss in the new home, like any other.

An audit as part of the first check was not built. It would have to wait for a range with no leader, or miss it.

## The tests

The story fails without the fix.

## The cost

None in a failover without a gap.

## Review

An independent review checked this fix by reading only, and ran nothing. It found no way past the second look for a gap that the standby has reported. A new leader of the directory surveys the standbys again,
and a damaged standby's loss is made unknown after the stored bound has been applied, so that bound cannot hide it.

The second look uses reports, and asks for none. A gap is still missed if the standby's cell falls silent during the wait, or if the range has no leader until the wait is over.
