# An inline MGET lost its deadline

- Bug: callers-5
- Found by: an independent test of the clients
- Test: `TestAnInlineMGETOfKeysThatNeverStopChangingIsRefused` (redis)

**How it showed.** An MGET that was sent as a line of text, for keys that kept changing, got no reply and kept reading the store.

**Cause.** Each of its reads counted as a command. After 128, the connection was taken for a bulk load, whose every read gets a new deadline.

**Fix.** A command takes its deadline once. That alone leaves the same loop in a real bulk load, where a lane refuses nothing for
being late, so the MGET also checks its deadline before each new try.

**Cost.** None.
