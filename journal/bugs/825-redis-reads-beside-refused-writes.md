# Redis reads beside refused writes

- Bug: clients-7, suspects-15
- Status: fixed
- What happened: on full disks, or beyond a lag limit, three quarters of Redis reads were refused because another client's write was.
- Test: `TestReadsAndDeletesGoOnBesideWritesThatFullDisksRefuse` in `internal/server/redis`
- Found by a random generator: no

## How it showed

In an independent review, 128 of 500 GETs were answered beside four writers whose DECRs got `disk_full`.

## The cause

Commands on one tag share a batch, and all got its refusal. So did all that waited behind it.

## The fix

After `disk_full` or `lagging`, the commands that must get that answer get it, and the others run again: reads, and on full disks deletes.
Neither refusal stops the lane, and nor does a take whose ID is too old. A trial patch halved the batch down to single commands, which would
not fit in the deadline of [823](823-one-deadline-for-a-redis-command.md).

## The tests

The test above fails without the fix. The case of a take with an old ID has no test.

## The cost

A read that shared a batch with a refused write takes at least one more round trip.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
