# The rows of abandoned ranges were never deleted

- Bug: aging-4
- Status: fixed
- What happened: Each new controller read the rows of every range that its cell had ever given up, and past a million it could not read them in time.
- Test: `TestANewControllerReadsNoMoreAsCopiesComeAndGo` in `internal/control/controller`
- Found by a random generator: no

## How it showed

A review replaced one copy 1,200 times. A new controller then read 517 MB in 11.5 s, and its limit is 10 s.

## The cause

A change rewrote only the pages of the ranges that it listed, and an abandoned range is not listed.

## The fix

After a change that abandons ranges, the controller rewrites or deletes their pages, on condition that the map's version is still the same.

## The tests

The test fails without the fix.

## The cost

A change that abandons ranges takes one or more further writes. If the controller is deposed between the two, that one change's rows stay.

## Review

An independent review read the change, saw the test fail without it, and found no fault.
