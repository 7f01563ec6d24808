# Taking a store back in a larger cell

- Bug: restores-2
- Status: fixed in another way, in [5521](5521-replicas-are-copied-back-from-a-store-set-aside.md)
- Found by: an independent test of restores

A store that was set aside for a passing read fault is taken back only while its successor has no replica. In a cell of six the metadata range keeps its majority, and sends one at once.
If two nodes had the fault, the ranges that they share then wait for `node trust`, though the old stores have everything.

It is not safe just to drop that condition. Once the new store has a replica, the log may be trimmed of the entries that the old store had not flushed. Two such stores
would pass for whole disks, and could elect a laggard without a word. A fix should keep the log until every range that the map places on the node has a leader, and allow a store to be taken back until then.
