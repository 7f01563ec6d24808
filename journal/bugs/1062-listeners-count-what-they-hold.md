# A few small requests take a node far beyond its memory

- Bug: clients-2
- Status: fixed
- What happened: Any token could take a node from 50 to 5,000 MiB in four ways, or shut other gRPC and JSON callers out for good.
- Test: `TestAMessageOfCountlessEmptyOpsIsRefusedBeforeItIsDecoded` in `internal/server/gateway`
- Found by a random generator: no

## How it showed

An independent review sent compressed transactions of two million empty operations, sent Redis commands that each make a value of 1 MiB, and left large replies unread
through JSON and through the Go client's protocol. With unread replies it also held all the memory for calls.

## The cause

The listeners counted the bytes that arrived, and not what those became. Replies were not counted or not limited, writes had no deadline, and all tokens shared one limit.

## The fix

- **gRPC and JSON.** A message's operations are counted before it is decoded, so even a token with no role causes little work. A call is charged for the most that its
  bytes could inflate and decode to, until it has been decoded, and then for its reply. Replies have [deadlines](1061-a-stranger-holds-answers-open.md).
- **Redis.** A draft is charged for its values after every step. A limit for each draft would not do, since a pipeline has a draft for each tag.
- **The Go client's protocol.** At twice the limit on answers, the clients that have kept theirs waiting longest are disconnected. Writes have a deadline.
- **Other callers.** Package `fairshare` gives each limit a reserve for tokens that hold little. The limits of gRPC, JSON and Redis now shrink with `--memory`.

A search for more such holes found six, which are closed too:

| Hole | Fix | Test |
| --- | --- | --- |
| A frame was decoded whole, into up to forty times its size, and then waited for the node. | It is decoded one hand-off at a time. | `TestAFrameOfManyCommandsIsDecodedAsTheNodeTakesThem` |
| An idle session kept its last frames, up to 128 of 8 MiB. A small request kept its whole frame while it waited. | A session keeps no spare room, and commands are copied out of frames over 16 KiB. | `TestNeitherAnIdleSessionNorASmallRequestKeepsLargeFrames` |
| Each connection could have 528 questions about routes waiting. | They have a limit for the node. | `TestQuestionsThatWaitAreBoundedForTheWholeNode` |
| Each of those could be 8 MiB long. | A long one does not wait. | `TestALongQuestionDoesNotWait` |
| Admin calls, metrics and the console had no limit, and their bodies no deadline. | They share a budget. | `TestAdminRequestsThatNeverEndAreBoundedAndLeaveRoomForOtherTokens` |
| One token could take every connection, and a `look` token also those that are reserved for peers. | The token that has the most gives one up. | `TestACallerThatHasEverySeatGivesUpItsShare` |

## The tests

Besides those, see `memory_test.go` in `gateway`, `redis` and `clientconn`. They replace five scripts. With `--memory` at 2,048 MiB, the first cases now peak at 177 MiB for
compressed requests, 298 MiB for drafts, 483 MiB for unread JSON replies and 1,114 MiB for unread answers. Another token's put is served at once.

## The cost

A transaction that has written can end as `unknown` when its reply does not fit. A node with less than 2 GiB forwards fewer calls at once. A Go client that is slow to take large answers
can be disconnected, and a full node closes connections of its busiest token. Each frame from a client takes two more allocations, and the commands of a large frame are copied once
and parsed up to twice. Speed was not measured.

## Review

An independent review found that the limit for admin requests broke restores ([1184](1184-a-restore-is-refused-as-overloaded.md)), and that hand-offs had no limit in bytes
([1183](1183-hand-offs-have-no-limit-in-bytes.md)). Both are fixed.
The planted bugs `json-drops-request-id` and `redis-false-refusal` are still caught.

A second review took each limit out in turn, and its test failed, with one exception. The gateway's tests still passed when all tokens shared one account, which the script with
two tokens had covered. `TestOneTokensUnfinishedCallsLeaveRoomForAnothers` in `internal/server/node` now fails then.

By reading, it also found a race in `TestAdminRequestsThatNeverEndAreBoundedAndLeaveRoomForOtherTokens`. Its first probe could take a place from the flood, which then stayed free.
That did not happen in 180 runs. The test now waits for the flood's first refusal, and checks the same as before.

A third review agreed, by reading, that the race was real. The test's checks are unchanged. With the limit taken out, the old test failed, and the new one was still failing its probe when the run was cut off after 75 s.
Both versions pass when all tokens share one account for admin requests, because the other token's small request fits in what the flood leaves over. So this test does not show that one token leaves room for another.
It does now: a second flood, of the smallest requests, takes what the first leaves over. The test fails when all tokens share one account.
