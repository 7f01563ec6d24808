# A command was quoted wrongly (console-7)

**Found.** An independent test of the console pasted a job's command into a shell, and got another command.

**Cause.** A `'` was not escaped. The page also collapsed spaces, and left a first word with `=` to be taken for an assignment.

**Fix.** All three are quoted or kept.

**Test.** `TestAJobsCommandCanBePastedIntoAShell`.

**Cost.** None.
