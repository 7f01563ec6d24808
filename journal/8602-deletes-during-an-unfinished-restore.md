# Deletes during an unfinished restore

shown-6 has [since been fixed](9200-no-deletes-while-a-restore-loads.md). A client deletes a key that an interrupted restore has loaded, and the next run loads it again. A range knows of deletes only in its leader's memory, and only as a bound.
None of these was built. They were ruled out, or left for want of time to test them.

| Design | Trouble |
| --- | --- |
| Skip the keys that the leader remembers deleting | It passes the script, but forgets at any election, and after 3,072 deletes. |
| Take a missing key before the last present one for deleted | A client's write of the same value moves that frontier, and the restore then silently lacks keys. |
| Store the frontier as a row beside the keys | After a split, one half may go back while the other has the row. |
| Refuse to resume after any delete | Other tables of a group delete too, and a new home cannot tell. |
| A step marks each range, which then refuses deletes | The mark must follow moves and failovers, and name shared tables. A range that misses the end refuses for good. |
| **The table's record in the map names the restore that fills it** | The one to try. |

In the last, the mark lapses by itself when the count of ended restores rises, so nothing can be left behind. It reaches a range as a feed's setting does, and a shared table as a purge does. While it holds, the range
refuses deletes and writes that set an expiry, other than an inventory's own, and it takes loads only then. The claim also needs a phase after the load, so that a repeat loads nothing into an inventory that has been opened.
