# A replaced standby came back with its later disks, and its deletes were not listed

- Found by: `TestHastyOperatorSeeds`, on seed 910487 of 4013f4c7
- Test: `TestStoryASalvageListsWhatAReplacedStandbysLaterDisksHave`

**How it showed.** A span moved, and its old home became the standby. That cell was restored to before the move, so its copy was replaced and set aside. Then the home was restored, and the other cell got its later disks back.
The home was adopted. The copy that had been set aside was now the only one with a delete, which its salvage did not list.

**Cause.** The map described the copy as an old home, whose deletes are in its backlog. With the later disks it was a standby, which has none. [5401](5401-a-cut-off-outlived-the-disks-that-it-described.md) stopped trusting such records once a span goes on from older data, but only those of failovers.

**Fix.** A copy that was set aside after a restore is then doubted too. Its salvage lists all its rows, and compares its keys with the home's. A `--forget` whose list is from before the doubt frees nothing.

**An option that lost.** The range could have asked for the comparison whenever it had applied a shipment. Then every standby that had merely been restored would list new keys as maybe deleted.

**Cost.** Such a salvage is longer, and needs the home to answer.
