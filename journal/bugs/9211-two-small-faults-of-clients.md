# Readers of feeds shut tokens out, and a new request id ignored the time (client-86, client-87)

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 320 tokens waited on a feed, and the node refused every other. | Each held one of the node's 320 clients. | They share the 256 that tasks may have. | `TestReadersOfFeedsLeaveRoomForOtherTokens` |
| A client an hour behind read a key, and its next id from `NewRequestID` was too old for good. | A welcome's time counted only once the client made an id itself. | It counts at once, unless some cell agrees with the machine. | `TestNewRequestIDGoesByTheTimeThatTheClientHasHeard` |

**Cost.** A node serves feeds for 256 tokens at once, and not 320.
