# Surges, canaries and rollbacks

- Date: 2027-01-10. Status: current.
- Problem: a release that passed its health check and failed every order replaced all six tasks, with no pause and no way back. Each task also stopped before its successor started.

## A surge

| Option | |
| --- | --- |
| Two runs of one task at once | It breaks the promise of one instance, on which the fencing of writes rests. |
| New tasks keep new numbers | Numbers would no longer run from 0 to the count, and programs shard by them. |
| **Extra tasks after the count, which stand in** | Chosen. It costs a few more starts, and nothing else had to change but the job's size. |

With a surge, the canaries are those extra tasks, so a rollback from there restarts nothing.

## A rollback and its rights

| Option | |
| --- | --- |
| The old template with the caller's rights | An admin's rollback would give a team's code every table and secret. Every task would restart too, since the rights are part of the version. |
| Only within one token, as the automatic rollback is | A pipeline with short-lived tokens could never use it. |
| **The old version exactly, if its token is still valid** | Chosen. |

Only one earlier template is kept, since a job's row is written whole. A second rollback changes nothing, which makes the command safe to repeat.

## Staying spread

Tasks go with their shards, so a new cell took all of a service's tasks out of a region. Dealing the moved tasks out again at their adoption would make a failover wait for the job's head.
Instead the head looks every 10 s, and moves one task while all are healthy. It waits ten minutes after a move that failed.
At first it also moved a task seconds after a restored home had recovered it, which a story of cold starts caught. It now waits a minute after one.

## What remains

- The trial's script for this has passed once, since ties go to the emptiest region. Before that it failed its one run, with one service of 12 still out of a region after 45 s.
- A move has no surge, and a large service evens out at one task in 10 s. Cells are evened out, and not regions.
- Extra tasks start at the job's home, even if the service is spread.
- `job promote` promotes whichever update waits. It cannot name a version.
