# A release is the whole spec, and surplus tasks keep their indices

- Date: 2027-01-10. Status: current.
- Problem: a rollback restored only the template that all tasks had last run, and tasks beyond the count were known only by their place after it.
  So a rollback could restore the wrong release or count, and any change during a surge stopped the stand-ins ([bug 9300](bugs/9300-a-rollback-or-a-change-left-the-wrong-tasks.md)).

## Which release is "the one before"

| Option | |
| --- | --- |
| The last that all tasks ran, as before | One task with no room, or an update that is 90% done, sends a rollback two releases back. |
| Always the last that was submitted | A rollback has no canaries, so it would give every task a release that nobody had promoted, or that had never been healthy. |
| **The last that was submitted, unless it was never proven** | Chosen. A release is proven once it is past its canaries and one of its tasks has settled. |

A rollback restores all of that spec but three things that somebody else has decided since: the team, which an admin may have changed to shut a token out; a priority
above that team's highest; and a count from `job scale` or the load, if neither file changed it. It is paced by the restored `update`, as running the old file would be.

## Tasks beyond the count

| Option | |
| --- | --- |
| Count the kept tasks, and put the extra ones after them | To release one moves the index of every extra task, which restarts it. |
| Refuse a change during a surge | An automatic rollback and scaling by load cannot wait, and an operator should not have to. |
| **Let the indices have gaps** | Chosen. `job status` shows a gap as stopped tasks until the update ends. |

The first design kept the tasks of a lower count until the update had ended, come what may. Eight small tasks that become two large ones on a full node then wait for ever, where the
released version went ahead. So after 10 s with no room, each new task gets the room of its share of them. To shed at once lost: a task is briefly without room whenever it is queued.
A bad release that also finds no room can therefore still cost the leftover tasks, until its rollback brings them back.

## The cost

Five stored fields, which protocol 15 gates. Before it is active, updates go as they did, but the rollback of an update that kept its template is refused, where it undid the one before.
An update that lowers the count holds its room and quota for longer.

`TestReleasesScalingsAndRollbacksInAnyOrder` mixes good and bad releases, canaries, scalings, rollbacks and elections, and passed 150 seeds. Its first version failed on two older rules, which stay:
a move that evens out a spread service has no surge, and a task that has ever failed counts as down until it has settled.
