# `job wait` ended at one `overloaded` answer

- Bug: review-7203
- Status: fixed
- Found by: an independent review of the design
- Test: `TestACommandTriesAgainAfterEveryRefusalThatMayPass` in `cmd/cellstone/internal/cli`

## How it showed

A node answered `overloaded` for three seconds. `job wait` exited 3, and its job then succeeded.

## The cause

The command line had two lists of the refusals that are worth a repeat, and backups had a third. Each lacked some of the others' codes. Both also had their own probe for a silent node.

## The fix

A code that may pass is declared with `adminapi.Passing`, and all three ask that. There is one `adminapi.Probe`.

`adminapi.Retry` was counted as a fourth list, and stays. It names no code that may pass, and answers another question. Its callers wait for a fleet that is starting,
so they must also outlast a refusal such as `no_cell`. With the one rule, nearly every caller would have had to undo it.

## The cost

A command that is refused with `not_joined` or `no_steward` tries for up to 10 s before it says so.
