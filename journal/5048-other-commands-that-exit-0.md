# Other commands that exit 0

After [5042](bugs/5042-a-restore-ended-before-it-had-standbys.md), [5046](bugs/5046-an-adoption-left-spans-closed.md) and [5047](bugs/5047-node-wait-ignored-a-cut-link.md), we read the commands that operate a fleet for the same mistake: silence or zero taken for success.

| Command | What we found | Test |
| --- | --- | --- |
| `table create` | It stopped waiting for a home that fell silent before it had made its part, and called the table ready. It now waits, and ends in `not_started`. | `TestANewTableIsNotReadyIfAHomeFallsSilentBeforeItHasMadeItsPart` |
| `cell failback`, `cell drain` | They were done once each home had its role, even if it was closed. They now wait until it is open. | `TestAFailbackIsNotDoneWhileItsCellIsClosed` |
| `job stop` | It exits 0 if its wait runs out. We left that: it is documented, the stop is on record, and the answer has no `state`. | |
| `events` | Its answer does not say which nodes were not heard. We left that too. | |
| `cell init`, `node drain`, `job wait`, `loan --wait` | Each needs a positive report. | |

**Cost.** Those three commands wait longer beside a fault.
