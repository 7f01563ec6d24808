# An old Redis library's long pipeline of counters outlives its timeout

- Bug: review-1180
- Status: fixed
- What happened: On a connection that had sent no `HELLO`, 62,808 INCRs of one pipeline were applied and answered over 3 s after it was sent, though the timeout was 2.5 s.
- Test: `TestWhichPipelinesMayOutlastTheirTimeout` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review of [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) sent 400,000 INCRs in one pipeline to a real node. A library with a timeout of 3 s would have sent them all again.

## The cause

931 took a long pipeline for a bulk load if its client had sent neither `HELLO` nor `CLIENT`, and gave its commands a fresh timeout when they were read.
Old libraries and proxies send neither, so [870](870-a-redis-command-that-waits-in-the-kernel.md) had come back for them.

## The fix

That part of 931 is undone. A command that is unsafe to repeat, and the rest of its pipeline, count from when they were sent, whoever sent them. A refusal is better than a
counter that counts twice. A bulk load of plain writes still outlasts a stall.

## The tests

The test above required a bulk load of counters to run to its end. It now requires that it is cut short, and fails without the fix. The first case was answered in 2.6 s,
with 220,437 counters applied and the rest refused.

## The cost

`redis-cli --pipe` again has part of a long load of counters refused, as it had after 870. Such a load must go in batches, or have a longer `--redis-timeout`.

## Review

An independent review checked the case that was reversed. The old case required the late counters that are this bug, so it was wrong. The other cases are unchanged, and one
was added. Both new cases fail when the rule for bulk loads is put back.
