# Agents as coroutines

## The problem
The directory, the envoy and a stream's receiver are long conversations: ask these ranges, store that, wait out a lease, tell
those cells. They must run in the seeded simulation, which allows no goroutines and no real clock.

## Options
| | Replays from a seed | Reads as |
| --- | --- | --- |
| Goroutines and contexts | No. `testing/synctest` fakes time, but not the order in which goroutines run. | The protocol, with locks |
| Step functions, like the host | Yes | A state for each wait, and the protocol nowhere in one piece |
| **Coroutines on one goroutine** | Yes | The protocol |

`iter.Pull` is a coroutine. Package `agent` makes tasks of it in about 150 lines, with one way to wait: `Until` a condition
holds or a time passes. Tasks run in the order in which they were made, and give way only there, so they share state
without locks, and stopping an agent stops all its children where they wait.

## What it costs
Every waiting condition is tested at every turn, so a turn costs as much as there are tasks. That is tens today. A stream
from a cell of thousands of ranges would have a task for each pull on its way, and is where this will need another look.

The host stays a step function. Its work for each message is microseconds, and it has no conversations.
