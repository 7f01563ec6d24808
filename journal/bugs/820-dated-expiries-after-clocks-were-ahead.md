# Dated expiries after a cell's clocks were ahead

- Bug: suspects-2
- Status: fixed
- What happened: after all of a cell's clocks had been a day ahead for five seconds, a key that was given a date an hour away was deleted at once.
- Test: `TestExpiriesAreInTheCellTimeAfterClocksWereAhead` in `internal/storage/eval`
- Found by a random generator: no

## How it showed

An independent review stepped a cell's clocks ahead and back. With a healthy status, `EXPIREAT` an hour from now answered 1, and the key
was gone. `TTL` gave 90,000 for a key that was set to last 3,600 s.

## The cause

A range's time never goes back, so it kept its lead of a day. Rows expire by that time, but dates came in and went out unconverted. The same
cause had three relatives. A restore dropped rows by the target's lead. A backup or a standby got dates that were late by the source's lead.
And a standby whose own clocks had been ahead would, once promoted, have expired every key that had less than a day left.

## The fix

Rows keep their expiries in the range's time, and `eval/dates.go` converts them wherever they enter or leave: commands, scans, backups,
restores and streams. A following range keeps no lead, because it deletes nothing by its own time.

A range cannot tell whether its time is ahead or its cell's clocks are behind. A standby keeps what it is sent, so a pull now carries the
standby's cell time, and the home subtracts only the lead that both cells see. A backup has no second cell to ask. One that is taken
while most of the cell's clocks are behind states expiries that are too early by as much.

Storing true dates, and setting a home's time back, was rejected on paper: an expired key that no sweep had deleted would come back.

## The tests

The four tests in `internal/storage/eval/dates_test.go` fail without the fix. The story `clock-steps` now expects its expiry by the slow
clock. The drill `wrong-clock` read a range's time from an expiry, which no longer shows a lead, so it also checks the version. The simulation
required a standby's rows to equal its home's byte for byte, which two stories with stepped clocks then failed. It now lets the date of an
expiry differ, but only in a run whose clocks can have given a range a lead of over 2 s.

## The cost

A pull has one more field, in version 8 of the protocol. A home with a lead decodes and encodes each entry that it sends. A lead of up to
2 s is not converted, so a date can still be that much early until the range has slowed the lead away. Speed was not measured.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found and fixed [865](865-a-backup-while-clocks-are-behind.md) and [866](866-a-former-home-with-a-lead.md).

The simulation's comparison of copies had become looser: once two clocks had been wrong, any two dates passed. It now watches every pull, and works out the range's
lead from the clocks. Two dates may differ only if a pull carried one of them, and only by that pull's lead, to within the error of the cell time. All other rows must be identical.
With a conversion that was wrong by 1%, three of the four stories that were tried failed. The changes to `clock-steps` and to the drill are as strict as before.
