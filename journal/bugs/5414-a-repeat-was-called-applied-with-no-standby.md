# A repeat was called applied while no standby had it

**Bug:** ledger-4, found by an independent test of the core.

A `wait_remote` order with an own id and a long answer was retried for longer than the retry window, while its standby was cut off. The retry then got `already_applied`, which tells a program to stop. A failover dropped the order.

The leader held only full answers for the standby. It now holds any answer to a repeat. `TestStoryARepeatWhoseAnswerIsGoneStillWaitsForTheStandby` shows it.
