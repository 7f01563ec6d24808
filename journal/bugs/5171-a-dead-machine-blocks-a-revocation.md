# A dead machine blocks a revocation

**Bug:** machines-4, which [5540](5540-a-dead-machine-no-longer-blocks-a-revocation.md) fixed later. [The fix for compute-7](5164-two-revokes-left-no-admin.md) caused it, and an independent test of that fix found it.

With one node dead, the newest admin token cannot be revoked until another has been created. Counting on an older token takes an answer from every node. The refusal names the way round it.

We built a fix, in which an admin who revokes another needs only the nodes that answer. It passed both bugs' scripts. But two admins who revoked each other across a cut could then leave none, which is compute-7 again.
Neither side of a cut can tell the other from dead machines, so no rule gives both in one command.

We kept the refusal. It costs one more command, which needs no other node, while a fleet with no admin needs its authority's folder. The marked script `machines-4-*.sh` shows it.
