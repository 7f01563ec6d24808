# Fixtures of the second release

The bug fixes after `8ccf7e51` change retry records, retired copies and checkpoints. So before any of them, the real `8ccf7e51` wrote nine
fleets and a backup for `internal/lab/released`, and passed their checks itself.

## What could not be reused

Two of the first release's scenarios fail on `8ccf7e51`, because a cell of that version no longer serves after a restore, or after a restart without its
directory. To get a copy that is set aside with writes of its own, the whole fleet now goes back, and then all but one cell go forward again.

The new checks of a recovery require that a salvage lists the lost writes, and allow it to list more. What else an uncertain list holds is not promised.
No fixture has a standby with a gap: that takes a restore of only some of a cell's ranges.

## The versions

The folder's format is 8, and the nodes' protocol is 13. Both were raised once, ahead of the fixes that need them. The alternative was to have each fix talk
to old nodes, which is code whose only use is one upgrade. **The cost is that the upgrade stops the whole fleet once,** with no way back on the same folders.
The clients' protocol stays 11.
