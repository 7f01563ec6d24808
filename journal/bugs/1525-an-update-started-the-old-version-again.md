# An update of a service that was scaled to zero started the old version again

- Bug: review-1525
- Status: fixed
- What happened: In a test, a service was scaled to zero and a corrected file with `count: 3` was run, and two of the three tasks started with the version that had been shut down.
- Test: `TestAnUpdateOfAServiceWithNoTasksStartsOnlyTheNewVersion` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

An independent review found it by reading. Scaling to zero is one way to halt a release that does harm, and the release then ran again until the update reached each task.

## The cause

During an update, every task that it has yet to reach runs the old version, including those that a higher count adds.

## The fix

If the service's count was zero, the new file takes effect for all tasks at once. Otherwise added tasks still start with the old version, which [jobs.md](../../docs/jobs/jobs.md#services) now says.
That is kept on purpose: while a bad update is stuck, scaling up must add tasks that work.
On real processes, with the fix, all four tasks of such an update started with the new version.

## The cost

A bad file that is run on a service with no tasks starts no good task either.

## Review

An independent review wrote `TestACellThatMissedAScaleToZeroStartsOnlyTheNewVersion`, in which another cell hears of the scale only with the corrected file, and then gets an old parcel again.
That cell stops all its old tasks at once, as the scale asked, and would start only the new version. Both tests fail without the fix.
Until such a cell hears, it goes on running the old version, and `job status` names it as silent but does not say `updating`.
