# A gRPC or JSON scan listed an expired key

- Bug: clients-9
- Status: fixed
- What happened: After 2,048 expired keys in a row, a scan through gRPC or JSON listed the last of them, with `found` set to false.
- Test: `TestAScanGoesOnPastExpiredKeysAndListsNoneOfThem` in `internal/server/gateway`
- Found by a random generator: no

## How it showed

An independent review wrote 9,000 keys with a ttl of a second, and scanned them through JSON as they expired.

## The cause

A node steps over at most 2,048 expired rows for one scan. If it has found nothing by then, it answers with one item that is not found, as the
place to go on from. The Go client's `Table.Scan` goes on by itself. The gateway sends its scans with `Table.Txn`, which does not, and passed the item on.

## The fix

The gateway goes on from that place until it has a real page. Redis has no scan, and a gRPC transaction cannot hold one.

## The cost

Such a call takes one more request for each 2,048 expired keys, which the caller had to send before.

## Review

An independent review saw the test fail without the fix, and read the other ways to scan. It found nothing more.
