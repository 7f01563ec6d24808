# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what we got wrong.
Entries are history, and are not kept up to date. `docs/` says how things are now.

Numbers are grouped by area: 001 the core, 010 the client, 020 the benchmark, 030 local fleets, 040 the control plane,
050 the simulation, 060 drills, 070 reviews, 080 measurements, from 100 the work between cells, 160 the last gaps in one cell, 170 those between cells, and 180 how a stream gains a span.
185 is a review of the faster store, and 190 a check of the promises from outside. From 200 comes the scheduler, and from 220 tasks on a node. From 230 come the fence for tasks, and loans. From 240 come the drills of jobs.
At 250 jobs enter the simulation.
From 260 come the drills of overload, the retry budget, and headroom.
270 is admission, and 271 how a lost cell's neighbors are kept. From 300 comes the work on speed.
From 320 come the benchmark's cases, and the cost of its load.
304 is a standby's two copies, 305 a trial of the deployment guide, and 330 a cell that its own load kept down.
From 400 come TLS, tokens and the event log; from 420 the Redis door; from 430 the console and the metrics; and from 440 backups and rolling restarts.
450 is a review of security, the Redis door and backups.
460 is what the checker lets a failover excuse, and 461 a second check of the promises from outside.

"The prototypes" are throwaway programs that were measured before the project began, on a 32-core virtual machine. They
had no faults, reads or snapshots. A figure marked *derived* is arithmetic, not a measurement.
