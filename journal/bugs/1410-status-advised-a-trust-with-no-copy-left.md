# Status advised a trust for a range of which no copy was left

- Bug: review-1410
- Status: fixed
- What happened: With all of a range's disks emptied, status advised `node trust` for ever. The command exited 0, and the range never got a leader.
- Test: `TestTrustFailsForARangeOfWhichNoCopyIsLeft` in `cmd/cellstone`
- Found by a random generator: yes

## How it showed

An independent check with real processes emptied all three disks of some ranges.

## The cause

Status gave the same advice whether most of the voters had lost the range, or all.

## The fix

If no running node has the range's keys, status says so, and names what can help: a disk, a failover or a backup. The trust still ends the node's other waits, and exits 1 with `no_copy`.
`TestStatusAdvisesNoTrustForARangeOfWhichNoCopyIsLeft` in `internal/control/controller` fails without the fix. The range is not made afresh, because it would then answer that its keys never existed.

## The cost

A problem has one more field. The command goes by the problems that status lists, which are at most 16 of a kind.

## Review

An independent review found that `no_copy` was said while a node that was down might have a copy. See [1413](1413-status-denied-a-copy-on-a-node-that-was-down.md).
