# The maintenance of a retired domain could not be ended

- Bug: operations-9
- Status: fixed
- What happened: after the last node of a domain under maintenance was removed, that maintenance could not be ended, and blocked every other.
- Test: `TestStories` in `internal/control/controller`, with `testdata/maintenance-of-a-retired-domain`
- Found by a random generator: no

## How it showed

An independent review retired a rack that was lost during its maintenance. `maintenance end` then answered `unknown_domain`.

## The cause

A domain exists only through its nodes, but its maintenance is a record of its own.

## The fix

The change that removes a domain's last node also ends its maintenance.

## The tests

The story removes two nodes, and checks that only the second removal ends the maintenance. It replaces the script that showed the bug.

## The cost

There is none.

## Review

An independent review saw the story fail without the fix, and found no fault.
