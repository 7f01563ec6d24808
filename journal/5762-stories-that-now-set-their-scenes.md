# Five stories that passed by their seed

An independent run of the stories on new seeds found four that failed through faults of their own. Three of them later passed on the same seeds, [but only because the schedules had shifted](5610-stories-on-new-seeds-and-marks-that-hid-crashes.md).
So we replayed the failures at `8ccf7e51`, and tried the corrections of the observer there too. Each story below passes on 100 seeds.

| `TestStory...` | Cause | Change |
| --- | --- | --- |
| `ALearnerKeepsItsWritesThoughARestoreOfTheVotersIsUndone` | See [5089](5089-three-stories-passed-by-the-luck-of-their-seed.md). | None. That correction is sound: orders go to the observer's present record of the range. |
| `ADrainLosesNoWriteThatAStandbySkippedInOneAnswerOfARestoredHome` | It holds back the pulls that report any progress. The standby's two ranges were last closed a few microseconds apart, and that was progress enough. So in a third of the seeds the answer that skips the write never came. An earlier change had hidden this, by requiring an adoption only if the home asked for one. | Only progress of over 500 ms is held back. The adoption is required in every seed. Without the first change, that requirement failed 18 of the first 50. |
| `AFleetSettlesThoughAReplicaOfAFreedCopyReturnsWithItsRecord` | The operator has a restored directory give spans back to a cell that was failed over. Their standbys have been homes since, and a stream rightly logs that. The simulation took it for a false alarm. | That log line is excused for the copies of just those spans, and never for the watched span. At `8ccf7e51`, seeds 102 and 104 now pass the story's final checks. |
| `ATrustKeepsEverySurvivingWriteOfARangeOfFive` | A node was stopped some seconds after it had left the range. It replayed its log, and held a learner's copy, which a plain trust gives up. The observer compared that copy with the trusted range's, by generation and by index. | Only such a former learner's copy is excused, and only against a later trust epoch. At `8ccf7e51`, seeds 5000038 and 6000148 now pass. |
| `AReplacedCopyServesNoReadsThoughItsCellHasNotHeard` | [Its last change](5562-two-tests-that-failed-now-and-then.md) stopped the shoppers, so its last read had no load. | The shoppers go on at the same rate, with unpadded values that the backlog can hold during a backfill. The read has the same 8 s. A second read follows under the padded load. |

The review had proposed to compare replicas only within a trust epoch, in every run. We did not, because a replica that keeps [a history that was given up](bugs/948-a-learner-that-outlives-a-trust.md) should still be caught.
Our first try looked for learners in the nodes' own reports, and did not find this one. It now goes by the observer's record.
