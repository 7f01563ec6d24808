# A refund is held to the floor

- Bug: none with an id
- Status: not changed
- Found by: an independent test that followed the documents
- Tests: none

## How it showed

`CELLSTONE.TAKE key -2 id` on a stock of -7 gave nothing back, and answered so. The guide said without a condition that a negative count gives stock back.

## The cause

The command is an add with a `min`, whatever its sign.

## The fix

Only the guide changed: it says that the floor holds for a refund too, and how to lift it.

## What was rejected

Dropping the bound changes the request, so a retry of an earlier refund, or one through another protocol, would get `request_id_reused` and might be repeated under a new id. A second add after a failed first would leave such a retry with the answer that nothing was applied.
