# Nodes upload a backup through signed URLs

Every row of a backup passed through one node and one command, as JSON. That cost the command 12 to 14 CPU seconds for 291 MiB, so no machine could back up petabytes.

| Option | Why it was or was not taken |
| --- | --- |
| Credentials in each node's settings | 40,000 copies of a secret that can delete every backup. |
| The command sends its credentials with each part | The same exposure, for a shorter time. A part is up to 64 GiB, and a node's death would lose all of it. |
| Many small objects | A second format, and a manifest that grows with the data. |
| **A multipart upload for each file, with a signed URL for each piece** | Taken. A node reads 8 MiB from a cursor, sends it, and returns the next cursor and the state of the file's SHA-256. It keeps nothing, so any node can repeat a piece. The files are those of a folder. |

The library is minio-go, because it can sign a part's URL and takes an explicit list of sources for credentials. Instance metadata is not on that list.

## Figures

300,000 rows of 1,000 bytes, in one cell of six nodes that shared eight busy cores with SeaweedFS, which checks signatures. Two runs each, with `--rate 1GiB`.

| To | Seconds | CPU seconds of the command |
| --- | --- | --- |
| A folder | 10.6, 12.1 | 12.3, 13.8 |
| A bucket | 9.1, 8.9 | 0.1, 0.1 |

That is only 32 MiB/s, since the table had two ranges, and each is read one 64 KiB page at a time. How it scales with many ranges was not measured.
A verification from the bucket took 0.6 s, and a restore under a new name 15.8 s. A restore still passes through the command.
CI uses gofakes3, which checks no signatures. It breaks uploads and downloads halfway, and kills a node during one.

## Wrong guess

The first version read each page with the uploading node's clock. A backup corrects expiries only by a lead that both the range and an outside clock see
([865](bugs/865-a-backup-while-clocks-are-behind.md)), and a node of the same cell is not outside. Each request now carries the command's time.
