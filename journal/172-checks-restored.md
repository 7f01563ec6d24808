# Five checks that had been weakened

An independent review listed them. We restored each before we looked for what it would find.

| Check | It had become | Restored, it found |
| --- | --- | --- |
| A directory restored just after a failover | The scene waited for new standbys first. | Nothing. `old-disk-at-once` does not wait. |
| One failover is one cut | A late answer from the old home split it in two, and each half passed. | A hand-made record that passed, and now fails. |
| The simulation settles with a cell destroyed | Every drained cell was failed back first, and the map was not compared. | A bug, in one of 200 seeds. |
| Planted bugs are caught | They had 15 s, where the honest `backlog` had 8 s. | Nothing. Both now have 15 s, and all other settings in common. |
| The race detector on the drills' nodes | Dropped below 8 cores, and the docs did not say so. | The docs now say so. |

**The bug.** One of three cells was destroyed while another was drained. The directory gave a drained cell nothing, so the last cell's
spans stayed without standbys for good, and a table with a lag limit refused every write. A drained cell already kept the standbys that
had nowhere else to go. It now also takes new ones, if no other cell can. Our first fix counted such a cell among the ordinary
candidates, which changed where a drain leaves its standbys; a story noticed.

**One more, from a later seed.** Two nodes led one range in one term. The range was of a copy that had been given up. One node had
deleted its replica, and told a restarted peer that it had nothing, as a node would that never had one; the third had an old disk.
A node now gives no testimony about a range that its map has abandoned, and the asker stays mute until it deletes its own replica.
