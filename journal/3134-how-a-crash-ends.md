# How a crash ends, and what the unit restarts

## The problem

Go exits with 2 after a panic. The unit has `RestartPreventExitStatus=2`, for mistakes in the settings, so a node that crashed stayed down. For any other command, 2 promises that nothing was changed.
SIGPIPE from a lost log reader, and SIGHUP, killed a node in a way that systemd counts as clean. A full or failing disk at the start was reported as bad configuration.

## Options

| | |
| --- | --- |
| Exit with 78 for bad settings, and change the unit | Installed units would restart a misconfigured node for ever and still not a crashed one, and scripts match on 2. |
| Recover in `main` | It misses other goroutines, and fatal errors of the runtime. |
| `GOTRACEBACK=crash` in the unit | It helps only those who change their unit. |
| **`debug.SetTraceback("crash")` in the program** | Chosen. The process dies of SIGABRT, and installed units restart it. |

That mode asks for a core file. A node's would hold tokens and keys, and its sockets would stay open while it was written, so the program lowers its soft limit on core files to zero. Tasks inherit that, and may raise it.
The runtime also prints every goroutine before it dies, so peers may notice a panic by their heartbeat timeout and not by the closed socket. A crash before `main` begins still exits with 2.

SIGHUP and SIGPIPE are caught and dropped. Ignoring them would have passed that on to every task. The unit now has `Restart=always`, since a SIGTERM from anybody but systemd, such as a guard against low memory, gave a clean exit too.
