# An orderly reboot counted unfinished tasks as done

- Bug: operator-4
- Status: fixed
- Found by: an independent test of the operator's tools
- Tests: `TestATaskThatIsSignaledJustBeforeItsKeepersIsLost`, and `TestATaskThatEndsInAShutdownIsLost`, whose race the old code did not lose in 60 tries

At a shutdown every process gets SIGTERM. A few tasks in a hundred were then recorded as succeeded, with their work undone, or were charged a retry.

The supervisor relied on dying of its own SIGTERM before it saw its task end. Go handles that signal on one thread while others run on.

It now catches the signal, and records the run as lost. It also holds back every unasked exit for 100 ms, in case its own signal, or its guard's death, comes just after.
So each task holds its room that much longer, and one that really finished in those 100 ms runs again, as after any loss of a machine.

Blocking the signal and asking whether it is pending would be exact, but Go's runtime unblocks SIGTERM. A shutdown that signals a task over 100 ms before both of its keepers still looks like a signal from elsewhere.
The signals were sent as systemd sends them. No real machine was rebooted.
