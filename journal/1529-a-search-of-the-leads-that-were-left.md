# A search of the leads that earlier reviews left

Earlier independent reviews listed what they suspected and what they had not reached. Another went through those lists, and through four promises that no check had covered.
All of it ran on two cores, with local fleets of at most 22 processes.

## Leads

| Lead | How it was tried | Result |
| --- | --- | --- |
| A node's forwarders do not share their clocks | Real processes | A bug: [1520](bugs/1520-writes-through-one-gateway-lost-their-order.md). |
| A job shard that is opened again forgets a task's wait | A test | A bug: [1521](bugs/1521-a-passed-task-forgot-its-permits.md). |
| The operators' commands were only skimmed | Reading, and real processes beside a cell that was cut off | A bug: [1524](bugs/1524-a-node-of-a-silent-cell-was-called-unknown.md). |
| A cell and the directory are restored together, under TLS | Real processes, with writes that waited for the standby | The home lost 28 writes, and the salvage listed 28. A revoked token stayed revoked, and a later table and loan came back. |
| Tasks and loans when a cell is founded again | Real processes | After the failover, all 699 acknowledged writes were there. The service had four processes for its four tasks, and the loan was made up elsewhere. |
| The directory is replaced, under TLS | Real processes | All 767 writes succeeded. The loan, the events and a revocation survived. |
| Tables of five replicas | Six minutes of wipes, old disks, failovers, drains, restarts, backups, a wrong clock and failing disks, under TLS and a light load | All 5,415 acknowledged writes were applied once, and none of 54 refused ones was. |
| `node trust` after two of five disks are wiped | Real processes | The ranges of three replicas that were on both waited, and status named them. The fleet served again after the trust. The table of five replicas lost none of 3,669 writes. |
| Extreme numbers, durations and names in the admin API and in jobs | A few hundred requests | No node crashed. A token with a negative ttl is made already expired. |
| Padding pushes an event's details past 256 bytes | Reading | It can, for a token that may make the request. The actor, action, subject and outcome are still recorded. Nothing was changed. |
| Nodes know the directory only from `--directory` | Reading | True, and [cells.md](../docs/concepts/cells.md#the-directory) says to add new addresses. |

Not tried: cgroups v2, real systemd, real power cuts, host names that move, stores of many gigabytes, runs of hours, and whatever needs hundreds of nodes or tens of thousands of ranges.

## Promises that had no check

| Promise | Result |
| --- | --- |
| A service is updated a few tasks at a time, health checks stop bad tasks, and `job logs` has each run's output | A good update, a bad one, scaling and elections during the bad one, and going back all worked. Three bugs: [1522](bugs/1522-a-change-of-ports-hid-a-service.md), [1523](bugs/1523-job-logs-left-out-a-silent-cell.md) and [1525](bugs/1525-an-update-started-the-old-version-again.md). |
| Metrics, alerts and probes say what their tables say | Metrics and probes were right for a cut, a full disk, a hung disk, a wrong clock and a replica that waits. In a cell that stands alone, the label `cell` of `problem` is empty. The alerts were only read, and the console was not opened. |
| An overloaded cell refuses the excess and stays up | Offered 150,000 writes a second, three nodes took 43,500. They stayed ready, held no election, and gave no wrong answer, and status said that they were refusing. The forecast for a lost cell was not checked. |
| A node refuses a format that it does not know | It exits 2 and names the format for `identity.json`, `keyring.json` and `events.jsonl`. The maps, the fleet's ID and the list of processes are replaced instead, since the identity's version stands for the whole folder. Another protocol was not tried. |

## The README's two commands

In a fresh clone, the demo balanced its books in 47 s, build included. `scripts/test quick` passed in 9 minutes. The full `scripts/test` was not run, since it needs more cores. The module and build caches were warm.

## The last changes for 1320

- The client's count of `moved` answers now lasts until the route changes. Its new test fails without that. Two such answers more than 5 s apart, for unrelated reasons, now let one older route in.
  That costs a redirect and no wrong answer, because leaders check every key, and the new route begins the count again.
- New bounds reset the count. Reading found no fault.
- The Redis test now excuses a refusal only after a pause of its own process, and no longer after any gap between replies. Every such pause is also such a gap, so the test is at least as strict. It passed twice with the race detector.
