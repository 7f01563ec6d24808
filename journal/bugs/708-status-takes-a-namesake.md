# Status reported an empty namesake as the cell that held the keys

- Bug: identity-10
- Status: fixed
- What happened: After a cell was founded again at its old addresses, status called it serving while none of its keys could be read.
- Test: `TestANewCellIsNotTakenForTheOneWhoseNameItHas` in `internal/server/adminserver`
- Found by a random generator: no

## How it showed

An independent review destroyed east-1 and founded it again. Status said that the fleet was serving.

## The cause

Status compared only the name of the cell that answered.

## The fix

A cell's status carries its ID. A cell with another ID than the fleet's map gives counts as silent, and the problem `cell_name_in_use` says what to do.

## The tests

The test above. The review's script passes.

## The cost

A cell in `status --json` has the new field `id`.

## Review

An independent review ran the first script again on the merged code, and it passes. It tried no further variant.
