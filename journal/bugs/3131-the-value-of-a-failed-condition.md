# A failed condition reports the value that it found

## The problem

A put with `if_absent` that failed printed `"found":true,"value":""`, though the key held `hello` and the guide promised the value. A user's sweeper believed it, and left stock held.
The evaluator dropped the value on purpose, because a write's answer goes into its retry record, which is kept for ten minutes.

## Options

| | |
| --- | --- |
| Leave the value out of every report, and change the guide | The released Go client has no way to tell "not sent" from "empty", and every caller needs a second read, which can see a later value. |
| Send the value, but do not record it. On a repeat, read the key again if its version is unchanged. | Otherwise the repeat has an empty value, and that is the same fault, only rarer. |
| Have the listener read the key after a failure | It is not the value that the condition saw, and the Go client gets nothing. |
| **Record it** | Chosen. The encoding of results is unchanged, so released clients get the value too. |

## The cost

A failed write stores up to 1 MiB for ten minutes, as a transaction that reads a key and writes another always could. Conditions on checkout's small values add a few bytes. This was not measured.
On disks that are nearly full, a delete whose condition fails on a value of over 1 KiB is refused as `disk_full`. To answer it without a record would let a delayed copy of the request succeed later.

A record that the released version wrote has no value. A repeat of such a request, in the ten minutes after an upgrade, still reports an empty one.

The models of the history checker and of the simulation now compare the value of every failed condition, where they compared only an add's.
