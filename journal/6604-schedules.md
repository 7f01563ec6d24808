# Schedules, time limits and dependencies

- Date: 2027-01-10. Status: current.
- Problem: nightly work needed an outside scheduler, whose repeat of the same file ran nothing and exited 0.

| Option | |
| --- | --- |
| A child job for each time, named after it | Its name belongs to another shard, so accepting a run takes two cells and a retry between them. Runs could overlap. |
| **Each run takes the last one's place, as `--again` does** | Chosen. One write accepts the run and uses up its time. Status, logs and stop needed no change. Runs cannot overlap. |

A run is held until the standby's seal covers it. Otherwise a failover could forget a run whose tasks had started, and accept it again.

The times come from `robfig/cron`, which Kubernetes uses. It is given the zone's wall clock as UTC, and the result is mapped back, so its own handling of summer time plays no part.

A job that waits asks the homes of the others every second. A cycle is refused at submission, and one that two submissions close at once fails its jobs when they next look.

## What remains

- The simulation's random generators have no schedules. Stories cover elections and a failover.
- A job that waits fails if the other is forgotten, which is a day after its end, or ten minutes in a crowded cell. Thousands of waiting jobs have not been measured.
- A schedule more frequent than hourly pauses for the hour that the end of summer time repeats. A missed run is in `job history`, and raises no event or alert.
- A task's other nodes are in a new variable, since the documented `http://$CELLSTONE_ADDR/...` would break on a list. The examples still use the old one.
- The bugs grants-2, review-1780 and review-2320 are still open.
