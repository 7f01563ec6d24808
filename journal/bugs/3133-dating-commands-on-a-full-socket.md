# Fresh counters on a full socket, and long loads of counters

- Bug: review-1185
- Status: partly fixed. Two cases remain that no node can tell from a pipeline that is about to be sent again, so the bug keeps its mark: see [3190](../3190-a-review-of-the-replaced-tests.md).
- Tests: `TestACounterThatIsNotLateRunsBesideLargeValues`, `...AndASlowStore` and `TestALongLoadOfCountersIsNotRefused` in `internal/server/redis`

## A client that sends a request for each reply

[1185](1185-fresh-counters-beside-large-values.md) held replies back in the second quarter of the timeout, so that such a client stops and the socket runs empty. If the store needed longer than that, the replies
were let go, the client sent new requests, and those got the old date.

The first plan was to read ahead into memory, so that the socket empties at the speed of the parser. That needs a second goroutine, a second bound, and a proof that a client has really paused: a pipeline that is
written one command at a time also lets a fast reader catch up, and its counters would then run late. It was not built.

Holding for longer is enough. Replies are now held from one eighth of the timeout to seven eighths. At three quarters, whatever is left is refused without a round trip, which empties the socket. The client has sent nothing
since the hold began, so each of those commands has really waited for over half of the timeout.

With six requests of 600 KiB in flight, a store that takes 300 ms, and a timeout of 8 s, the old hold refused a fresh counter in two runs of three, and the new one in none of three. The test with a quick store passed three of
three with each. All ran with the race detector on three cores of a very busy machine.

The cost is that a reply on such a connection can wait for up to three quarters of the timeout, where it waited for one. It still comes within the timeout.

## A long load of counters

`redis-cli --pipe` and an old library send the same bytes, and [1180](1180-a-long-pipeline-of-counters.md) needs the library's counters cut short. These signs were considered:

| Sign | |
| --- | --- |
| The client reads while it writes | The kernels' buffers hide that for the first megabytes, and the decision is due after 1.9 s. |
| The tool's last command, an ECHO of 20 random bytes | It comes last, so it helps only a load that fits in memory. |
| The case of the letters in `AUTH` | It would be a guess about each library, and a wrong one counts twice. |
| **A command that is a line of text** | Chosen. Libraries send only arrays, and a text file is the usual input of the tool. A file of arrays can have one line put before it. |

At first such a load still had to begin 2,048 commands in time, and its 1,410th was refused: a window of 1,024 counters on one tag takes eight round trips. It now needs 128, and keeps a quarter of a window in flight.
Giving its commands a longer deadline was rejected, because other connections' commands wait behind them in the same lane.

## What remains

A file of arrays with no line of text still has its late counters refused. So does a client that keeps over 512 KiB waiting for most of a timeout with no regard for replies. In both, the node sees exactly what it sees of
a library's pipeline, and a refusal is better than a counter that counts twice. [The guide](../../docs/applications/redis.md#bulk-loads) states both as limits.
