# Each leader kept its largest write (store-5)

An independent test put and deleted one value of 1 MiB in each of 400 tables. An idle node with no key then held 692 MiB, with `--memory 256MiB`.

**Cause.** Each leader reused two buffers, for its entry and for a request's fingerprint. Its lists of a batch's changes and its view's rings kept their largest size too, and a stale staged change kept its request's frame.

**Fix.** The two buffers are shared by the node's ranges. The rest is given up when a leader falls asleep, and at the node's chores, since a stream can keep an idle leader awake.

**Test.** `TestIdleLeadersKeepNoRoomForTheirLargestBatches`.

**Cost.** A busy range grows its lists again every few seconds. A range still keeps up to 100 KiB of recent deletes, because forgetting those would fail watches.
