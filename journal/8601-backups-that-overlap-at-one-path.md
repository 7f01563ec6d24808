# Backups that overlap at one path

## The problem

A bucket may carry out a request after its sender has gone. A stopped increment deleted its files, and its manifest then appeared (review-7201), or its file replaced the next run's (shown-4).

Reading the code showed a third way. The chain ends at the highest finished number. A backup that was paused, and finished after a later one had begun, exited 0 and was hidden by that one, though its cut could be newer.

`TestSeedsOfBackupsThatArePausedStoppedAndRepeated` holds back a random request of each increment, and delivers it at any later time. On the old code, its 60 seeds made 26 checks that found a chain broken,
and 20 that found a successful backup hidden. Nobody had reported the last kind.

## Options for the hidden backup

| Option | Why not |
| --- | --- |
| End the chain at the latest cut | Earlier releases would read another chain, and the loser's moment still cannot be restored. |
| Check the chain again before the manifest is sent | The pause can come after the check. |
| Fail if any higher number exists | A scheduled run that is refused as `backup_running` leaves a number, so every long backup would fail. |
| **Each looks for the other after its own write** | Chosen. A run that fails leaves the file `failed`, and does not count. |

So a backup reads the chain after it has claimed its number, and lists the higher numbers after it has sent its manifest.

## Names

A random ending on each file's name makes a late PUT or DELETE harmless, also between the cuts of one run. Earlier releases accept any name for changes, but not for rows. So rows get one only in a bucket,
and only once protocol 15 is active. A folder has no late writes.

## What it costs

- An increment lists the files of each backup that it builds on, 16 lists at a time. That is one more request for each, beside the read of its manifest.
- A backup exits 4, though it is whole, if another began in its last moments, or was killed within its own first second.
- A chain or a node of a70e083e names no fleet. At first, whoever added to such a chain took it, and an independent test had a spare fleet shut the true owner out. Now a feed must know the chain's cursor.
  A chain with no feed stays open to any fleet, with a notice, because to refuse it would stop scheduled backups at the upgrade.
