# Redis ran a command that waited behind an unknown take (leads-5)

An independent test with slow disks saw a `CELLSTONE.TAKE` answered `UNKNOWN`, and the `SET` behind it answered `OK`. The take could still have landed after the `SET`.

Takes of several connections share a batch, and the batch reported trouble only if all of them had met some. That was meant to keep one caller's old id from failing the others.
Now any take's trouble ends what waits behind the batch. Only the refusals that concern an id's date are exempt.

The test is `TestWhatWaitedBehindAnUnknownTakeIsRefusedThoughAnotherTakeWasAnswered`. Its first draft used one connection, whose takes never share a batch, and passed without the fix.
The cost is that a refusal of one take, as for load, now also refuses the commands that wait on its tag, as it does for every other command.
