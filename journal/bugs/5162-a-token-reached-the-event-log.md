# A token reached the event log

- Bug: compute-4
- Status: fixed
- Found by: an independent test of jobs and tokens
- Test: `TestATokenThatIsTypedInTheWrongPlaceIsShownNowhere`, `TestRedactTakesOutTokensAndLeavesNames`

## How it showed

`token revoke TOKEN` exited with 1. The token stayed valid, and `events` showed it to the role `look`.

## The cause

The event log recorded a request's names before anything had checked them. Errors quoted them too.

## The fix

`wire.Redact` is applied where text leaves: events, a node's log, the admin API's errors, and the command line's errors and progress. For events, a node also recognizes the random middle of
any token in its keyring. A secret that is given as the name of something to change is refused, or it could become the name of a table. `token revoke TOKEN` sends the token's ID.

## The cost

One regular expression for each line of the log. Nothing on the path of a write.

## Other options, and what is left

Matching the prefix alone would have hit hosts such as `cellstone-1.example.com`. The middle of a token looks like many IDs, so the command line repeats it to whoever typed it. A `--token` or
`--node-secret` of under ten bytes is not looked for. Events that were recorded earlier are not rewritten.
