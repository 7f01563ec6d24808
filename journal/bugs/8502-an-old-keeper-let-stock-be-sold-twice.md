# A keeper on old disks let stock be sold twice

- Bug: shown-2
- Status: fixed
- Found by: an independent test of the faults that the project's records admit
- Tests: the stories of `uncounted_test.go` in `internal/lab/sim`, and `TestEveryReaderAgreesOnWhatAFailoverLeft`

## How it showed

A grant of stock was only in a keeper's log, and that cell was restored. The item's home was failed over with `--accept-unknown-loss`. Every shard opened unaided, 20 units of 10 were sold, and status asked for nothing.

## The cause

The failover was recorded as not whole, but shards asked only whether it had left a prefix, and nobody asked anything about the items. So an unverified standby, a silent keeper or an adoption doubled units in the same way.
A shard that had lost a return could also be opened by `--accept-loss`, with units that it had sent away.

## The fix

Items that may lack a write which waited are closed until a repair, and so is such a shard if it cannot replay. [8502](../8502-what-a-failover-left.md) has the options and the cost.
