# Killing a whole task

## The problem
A task must be dead, with every process that it started, before its lease is granted again. The node may be dead by then, and so may
whatever we appoint to do the killing. It must work for an ordinary user, with no cgroups. And people, and their scripts, watch a task by the
process ID that it prints, so `$$` should be the host's.

## Options
What is left when the one process above a task gets SIGKILL, and there is no node:

| | Left | Needs | Cost |
| --- | --- | --- | --- |
| `PR_SET_PDEATHSIG` | Every child | | |
| A cgroup | All: it names them, but somebody must still kill them | root, or delegation | |
| A PID namespace | Nothing | root, or user namespaces, which many systems forbid | `$$` is not the host's |
| `ptrace` with `EXITKILL` | Nothing | | Every signal and fork stops for the tracer; no debugger can attach |
| A pipe with `F_SETOWN` and `F_SETSIG` | Whoever left the process group | | Two descriptors |
| **Two subreapers, each watching the other** | Nothing, unless both die at once | | A second process |

We built the last, with the pipe behind it for when both die, and behind that a sweep by the node: by cgroup, or else by a variable in the environment.
The namespace and `ptrace` were not measured. `docs/jobs/tasks.md` has what holds in each case, including the one hole.

We also left out a kernel timer that sends SIGKILL to the supervisor at the deadline. It would cover both processes being paused. But it would also kill
the tasks of a machine that a drill has frozen with SIGSTOP, which a really frozen machine does not do, and then no drill could make a zombie to try the store's fence with.

## The clock
Go's timers stop while a machine is suspended, so the deadline is a `timerfd` on `CLOCK_BOOTTIME`. The first plan had the lease on the node's own
monotonic clock, to be converted later; a suspension between the question and the conversion would have stretched it. So the runner lends its clock
to whoever asks for the lease.

We suspended a virtual machine (Linux 6.1, emulated) with 14.6 s of a lease left and no node. Go's clock counted 0.37 s, and the boot clock 24.2 s.
The task's four processes were dead 30 ms after the machine woke.

## What it costs
100 tasks, one after another, on a shared 32-core machine with a load average of 50 to 110, so times are noisy and high. Two runs of each.

| | Turning supervisor in `main` | **In the package's `init`** |
| --- | --- | --- |
| Private memory, guard + supervisor | 3.9 + 4.1 MB | 2.1 + 2.2 MB |
| CPU until the task runs, both together | 30, 35 ms | 25, 24 ms |
| From the order to a running process, median | 67, 51 ms | 49, 47 ms |
| The same, p99 | 142, 111 ms | 144, 122 ms |

At a load average of 52 the median was 25 ms. The whole program takes 12 ms to set up its packages, and reaches this one after 5.6.
A side effect is that every test binary can be its own supervisor. Renewals, one a second, cost the pair 0.3 to 0.5 ms each.

## The tests can fail
We broke eight things, one at a time: the pipe's signal, adopting orphans, the guard's deadline, the supervisor's, the check of the boot, closing inherited
descriptors, fetching as the task's user, and the check of a status's owner. Each made a test fail. Unbroken, they pass with the race detector on two cores shared with 12 busy loops.

## Wrong guesses
- **That a pass over `/proc` is cheap.** It took 25 to 165 ms with about 900 processes, and every dying task made its own. From SIGKILL of a supervisor to the
  death of a child in another session was 46 and 53 ms (medians), and 70 tasks withdrawn at once took 252 ms, half the kill margin. With the kernel's lists of
  children it is 11 to 19 ms, and 55 to 176 ms for the 70, under a higher load.
- **That a run's folder would always say which cgroup to delete.** A test that takes the disk back in time left one behind. The sweep now asks the guard for its open file.
- **That the mark in the environment was harmless.** A task could name its own work folder, put a forged status there, and have a root node kill any process
  as a member of a made-up cgroup. Found by reading, and now a test.
