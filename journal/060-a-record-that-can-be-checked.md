# A record that can be checked

## The problem
The drills had to show that no client ever got a wrong answer, in runs of minutes with hundreds of lost replies. Checking
linearizability is exponential in the number of requests that overlap, and a write with an unknown outcome overlaps
everything after it. The checker was written apart from the system, with its own model of each operation.

## Options
| | Why not |
| --- | --- |
| Leave unknown writes open, as is usual | Each one can double the search, and one 35 s partition run had 2,228 unknown calls. |
| Trust the versions that the store returns, and only sort by them | Fast, but deletes and "not found" have no version, and it takes the store's word for the order. |
| Lists that are only appended to | There is no append, and it would leave conditions, deletes and scans unchecked. |
| **Retry each unknown write until it is answered, and bound the overlap** | Chosen. |

None of the others was built. A retry must get the first answer, so an unknown write can nearly always be closed: it becomes
one request, from its first attempt to its first answer. That leans on the promise being tested, but safely. If the store
applies it twice, the model applies it once, and a later read does not fit.

The overlap is bounded by seats. Each caller has one read and one write at a time in each tag, and a tag is left for a new
one after 900 requests. A single limit for each tag would not do: the callers on the small side of a cut would take every
seat, and nobody would write the new value that they might fail to see.

Reading and checking a record of 21,224 calls took 0.24 s. No search has come near its limit of two minutes.

## Simple checks as well
Lost writes, refused writes that appear, falling versions and unbalanced stock all fail the search too. They have checks
of their own because "no order explains request 812" says much less than "this was acknowledged, and then was not there",
and because two checks are unlikely to share a mistake.

## Passing and being fast are separate
The drills were first run on a machine with a load average between 40 and 330. A verdict that included stalls would have
been noise. So `passed` is safety and progress, and `targets_met` is speed.

Our first measure of "p99 is back under 20 ms" was the last tenth of a second in the scene that was over the limit. One
unrelated hiccup made that the length of the scene. It is now the start of the first clean second after the longest stall.
