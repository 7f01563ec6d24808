# A service that was stopped and run again ran in one cell

**Found by** an independent test of jobs and tokens (relay-5).

**How it showed.** A service with `spread: cells`, whose tasks used the store, was stopped and run again at once. All six tasks started in its home, beside two idle cells, and stayed there.
In the scheduler's test world, a scaling to 0 and back did the same.

**Cause.** Tasks are dealt out once, by the request, and only those that could start at once were dealt. These had to wait up to 4.4 s for their predecessors' permits to end.

**Fix.** Such tasks are dealt too. A handoff already carries that wait. A task that is backing off after a failure still stays, because its backoff would not go with it.

**Test.** `TestStories/spread` in `internal/jobs/scheduler`.

**Cost.** None. A task that is dealt starts up to half a second later than it would at home.
