# Outcomes over gRPC and JSON

## The problem

A write ends as ok, refused or unknown, and "refused" is a promise that it never takes effect. gRPC has no such words.
Worse, its libraries and proxies make up statuses of their own when a reply is lost, and a caller cannot tell those from
ours. Nothing was measured here: the choice follows from who else uses each code.

| Code | Also made up by | For "refused" | For "unknown" |
| --- | --- | --- | --- |
| `UNAVAILABLE` | a library, when a connection breaks in mid call | breaks the promise | proxies retry it, which applies a write without an id twice |
| `DEADLINE_EXCEEDED` | a library | breaks the promise | true only for timeouts |
| `RESOURCE_EXHAUSTED` | a library, when a *reply* is too large | breaks the promise | misleading |
| `ABORTED` | nobody | **chosen** | |
| `UNKNOWN` | a library | breaks the promise | **chosen** |

`UNAVAILABLE` is what one would reach for, and it is wrong both ways. With this choice, the rule for callers is short:
`INVALID_ARGUMENT` and `ABORTED` changed nothing, and any status that we do not list is unknown. The node gives up a
tenth of the deadline early, at most 250 ms, so that its "refused" arrives before the caller's own timeout.

A failed condition is a response with `applied: false`, not an error. It is an ordinary answer, it comes with data such
as the stock that is left, and data in an error's details is base64 to someone with curl.

## Two defaults that we turned off

Protobuf and Connect skip fields that they do not know. So `"conditon": {"exists": false}` would be an unconditional
overwrite, answered with 200. Unknown fields are now an error in both encodings. The price is that a newer client must
not use a new field against an older node, which for a condition is what we want.

Protobuf's JSON leaves out false and zero, so a sold-out add would have answered without the word `applied`. We write
them out.
