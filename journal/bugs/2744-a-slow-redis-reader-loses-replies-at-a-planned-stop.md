# A slow Redis reader still loses replies at a planned stop

- Bug: review-2744
- Status: fixed
- What happened: A node was stopped on purpose while a client with a deep pipeline was still sending. The node exited after 2 s, where `docs/applications/redis.md` promises 10 s, and the client lost the replies to commands that had taken effect.
- Test: `TestAPlannedStopWaitsBeyondItsTimeoutForARedisClientToTakeItsReplies` in `internal/server/node`
- Found by a random generator: no

## How it showed

[A check of the promises](../2740-a-check-of-the-promises-before-the-sixth-fixes.md) ran the script that first showed clients-5 on a busy core, at fa08224a. 1,910 INCRs took effect, and 997 were answered.
It passed in four more runs, three of them on a busy core, in which the client read its replies just in time. A copy that reads at a fifth of the rate lost about 500 replies in each of two runs.
In those runs the node logged "stopping with Redis commands unanswered" 2 s after it began to stop.

## The cause

This is what is left of [826](826-replies-lost-at-a-planned-stop.md). That fix lets a connection linger for up to 10 s. But `closeRedis` in `internal/server/node` waits for the connections only
for `--stop-timeout`, and the process then exits, which resets them. The test of that fix does not go through the node.

## The fix

When `--stop-timeout` has passed, the node gives up only on the connections whose next reply is still at the store. It waits up to 10 s more for the others, which have only to deliver their replies (`Door.Drain`).

## The tests

The test above stops a real node beside a client that keeps sending and reads nothing for 2 s. `TestDrainingWaitsForTheStoreOnlyForItsPatience` in `internal/server/redis` shows that an unanswered command does not lengthen the stop.
The script that showed the bug lost no reply in two runs with the fix, of about 1,600 INCRs each, and has been removed.

## The cost

A planned stop takes up to 10 s longer if a Redis client keeps sending after the node has closed its side, or leaves more replies unread than the kernel holds.
It takes up to a second longer if a client was answered just before the timeout and does not close. The node has handed its leaders over by then. A stop with no such client takes as long as before.

A second reader went through the change and found no fault, but wrote no test to attack it.
