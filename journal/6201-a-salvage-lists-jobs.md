# A salvage lists jobs

- Tests: `jobsalvage_test.go` and `hastyjobs_test.go` in `internal/lab/sim`, `lostjob_test.go` in the scheduler's engine, and `TestASalvageListsAJobAsAFileThatRunsAgain`

## The problem

Jobs usually move to the copy that has them. If that copy has gone back too, or a failover promotes a restored standby, they cannot. The command then said only that jobs might be missing,
and `cell salvage --forget` freed the last copy unlisted ([6031](6031-a-copy-is-freed-only-on-proof.md)).

## Options

| Option | Result |
| --- | --- |
| List the rows, like a table's | They are compressed, and most changes are news of tasks. Every failover would list some. |
| List the names that the home lacks, from copies that are ahead or uncertain | This was 6031's design. It misses a lost update or stop. And a failover to a restored standby has a true cut-off, so its old home is neither ahead nor uncertain. |
| Compare every kept job with the home's | A copy can wait for days, and each job that had since been changed or swept would be listed. |
| **Find the rows that the home may lack, as for a table, and compare only those jobs** | Chosen. It needs no new record, and no new rule about cut-offs. |

Only the last was built.

## When the home covers a job

A false entry is not harmless, because an operator who submits it undoes a later update. So a job is left out if the home has the same spec, or has had the same submissions and no earlier scaling, or if the job has ended there.

Our first rule was that the later request wins, by the time that each job stores. But a retry that changes nothing also moves that time, and so hid a lost update. The rule now looks for the submission's own answer, which a job keeps for 13 hours.

## What the search found

The random search of recoveries used to excuse all the jobs of a span that a command had named. It now excuses none, and also updates and stops jobs.

Seed 8300061 of that version then lost a job. A home was restored to before it had its copy, and the backfill of its next standby was given up. That copy had the job, and was erased, because copies of jobs were exempt from
the proof of 6031, and from being kept when ahead. Both exemptions had the same reason, that no salvage could list them, and both are deleted.

A story then showed the loss that [5720](bugs/5720-an-adoption-dropped-jobs-that-a-retired-copy-had.md) had left. An adoption preferred an old standby for its later change, although that had been restored to the middle of its backfill,
and the home's copy was erased. That copy is now kept for a salvage. A move to a working standby keeps nothing, since that has been audited, and no operator is there to salvage.

## Cost

A salvage now needs the home of jobs to answer, if the copy has a job's row beyond its cut-off, or the cell stands by for jobs. `--allow-uncertain` lists such jobs uncompared.

## What remains

- A lost stop is not listed once the kept copy has swept the job, which is up to a day after it ended.
- A job is listed falsely if its row had news just before a failover, and the new home has since swept it, or has updated it after 13 hours.
- A span of jobs that moves to its standby frees its old home on the two copies' last changes, and a replaced standby of jobs is freed on its successor's backfill. Neither is compared row by row.
