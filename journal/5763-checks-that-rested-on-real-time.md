# Checks that rested on real time

An independent review of the design named these. None was seen to fail.

| Test | Was | Is |
| --- | --- | --- |
| `TestFloodsOnEveryListenerAtOnceFitInMemoryAndLeaveRoomForOthers` | The memory had to fall within 8 s. | It must fall within 50 looks, which are 100 ms and a collection apart. The node is in the same process, so whatever starves it also delays the looks. |
| `TestRepliesThatNobodyReadsAreBoundedWithOrWithoutAToken` | 15 s | 1,200 looks, 10 ms apart |
| `TestTasksOutliveARestartOfMostStorageNodes` | Its only check of the wait was off if the machine was slow. | The new task must not run within a lease of the kill, which no slowness can break. The check of the reason keeps its condition, and a story makes it with none. |
| `TestTheStatesOfJobsWhileACellIsDown` | It slept 2 s for other cells to hear that a job had ended. | If the list shows that they had not, the home is restarted and killed again. |

The two limits were there so that the node's own deadlines of 30 s could not end a flood, and pass the test. They did not ensure that, since they began only after the flood had been sent.
Both tests now report a skip if their whole scene took that long. Longer deadlines for tests would be better still, but would need a setting in four packages.

We first probed for that by cutting the home off. That passed, but added a fault to every run of a heavy test, so we dropped it.

The two checks in the Redis listener's `deadline_test.go` had already been made unconditional.

A review later found the new `TestTheStatesOfJobsWhileACellIsDown` looser: it would pass if the end of a job spread only after a restart. That change was undone.
