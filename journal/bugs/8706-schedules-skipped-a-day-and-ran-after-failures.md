# A schedule skipped a day, and jobs ran after a schedule that had failed or been stopped

- Bugs: review-7202, tasks-2, tasks-5
- Status: fixed
- Found by: an independent review, and an independent test of jobs
- Tests: `TestAnHourlyScheduleComesInEveryHourOfADayWithAJump` in `internal/model/job`, and those of `timing_test.go` in `internal/jobs/scheduler`

## review-7202: Cairo's Friday was skipped

The cron library steps from midnight to midnight, and passes a day that has none. An hourly schedule was the only kind that gave it a zone.
It now searches each stretch between two jumps with that stretch's fixed offset. The test compares two years with a search by quarter hours, in five zones.

## tasks-2 and tasks-5: `after` saw only the present run

A job's head answered with the outcome of its present row. A stop between runs leaves that `succeeded`. With `overlap: wait`, the next run replaces a failed one in the same step that notices its end.

A stopped schedule now answers `stopped`. A waiting job says since when it has waited, and if a later run has begun since then, the head answers from its past runs. That field is sent once protocol 15 is active.

A job whose prerequisite succeeded for its time now starts at once, even if the prerequisite's next run has begun. It used to wait for that one too.
