# A forgotten loan stays returned

- Bug: aging-5
- Status: fixed
- What happened: A returned loan became active again in every cell, when a cell that had been down came back after 100 other loans.
- Test: `TestAReturnedLoanStaysReturnedWhenACellComesBackAfterManyOtherLoans` in `internal/jobs/loan`
- Found by a random generator: no

## How it showed

An independent review failed a cell over, returned a loan in which it had a share, made 100 more loans, and started the cell again.

## The cause

A list keeps 100 returned loans, and a merge took any loan that it lacked for news.

## The fix

When two lists meet, an open loan is dropped if the other list lacks it and holds 100 loans that were returned after it began. "After" must hold both by date and by a new count
of returns. By date alone, 100 loans that ended while clocks were ahead would have had every cell drop each new loan. By count alone, a restored broker could lose its new loans.

## The tests

The test above was an expected failure, and still runs only in a soak. `TestAFullListDropsOnlyTheOpenLoansThatItHasForgotten` runs always.

## The cost

A loan's record has two more fields.

## Review

An independent review read the change, and found no fault.
