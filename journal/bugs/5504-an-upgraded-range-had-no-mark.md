# An upgraded range had no mark

**Bug:** vault-1, found by an independent test of upgrades and restores.

**How it showed.** A cell with no standby was upgraded from 8ccf7e51, and then restored from an older snapshot. It answered with a value that it had replaced before the upgrade.

**Cause.** Folder format 7 does not record a range's last write, so a range had no [mark](../5300-a-restored-home-with-no-follower-to-ask.md) until it was written again.

**Fix.** Once such a range has passed the directory's marks, it takes version 1 for its last write. Every disk in the old format is below that. A new range starts at 1, so that an idle one is
never below its mark. The range's clock would have done too, but two sets of disks would then take different values, and one would close the other.

**Test.** `TestOnlyDisksOfFormat7AreBelowTheMarkOfAnUnwrittenRange`.

**Cost.** Disks from before the upgrade need `cell adopt` even if they lack nothing, unless the directory is restored with them.
