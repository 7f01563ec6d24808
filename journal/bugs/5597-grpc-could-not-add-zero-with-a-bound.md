# gRPC could not add 0 with a bound

- Bug: none with an id
- Status: fixed
- Found by: a review of the project's records
- Tests: `TestAnAmountOfZero`

## How it showed

A gRPC add of 0 with a `min` or a `max`, which the first release allowed, was refused, and nothing could say that 0 was meant.

## The cause

The binary encoding leaves out a 0, and an amount that was forgotten would commit an order with no stock.

## The fix

`allow_zero` says that 0 is meant. A program from the first release is still refused until it sets that.

## What was rejected

Making `by` optional would change its type in generated Go code, and break every caller's build.
