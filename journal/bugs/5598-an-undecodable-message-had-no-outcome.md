# A message that could not be decoded had no outcome

- Bug: none with an id
- Status: fixed
- Found by: an independent test of the clients
- Tests: `TestAMessageThatCannotBeDecodedHasAnOutcomeAndACode`

## How it showed

Broken JSON, a misspelt field or a null got 400 with neither `Cellstone-Outcome` nor `Cellstone-Code`.

## The cause

Connect answers a codec's error before any interceptor runs.

## The fix

The codec empties the message and leaves its error in an unknown field, and the interceptor refuses it like any other invalid call. Setting headers from outside would not have covered gRPC's trailers.
