# An expired key returned at a restored standby

**Found by** an independent test that checked clients' records against the promises (ledger-2).

**How it showed.** A remote read said that a hold had expired. The standby was cut from its home and restored to disks a few seconds old. The same read then found the hold,
although it passed the first one's watermark.

**Cause.** A standby judges ttls by the present less its lag. That is later than the watermark of a stream at rest, so the reader carries nothing that covers the expiry.
The range's own record of it went back with the disks.

**Fix.** A node refuses a remote read that would show a key whose expiry is from before the node's process started. Clients retry, and the refusal ends once the stream is current up to that expiry.

| Option | Result |
| --- | --- |
| State the later time as the watermark. | It is on the standby's clocks, so it could promise writes that have not arrived. |
| Judge by the watermark alone, and state a lag to match. | Every expired key would stay visible until its sweep, and `--max-lag` reads of it would be refused. |
| Refuse every key that has expired within the lag. | It refuses most scans of a tag with many ttls. |

**Test.** `TestStoryARestoredStandbyDoesNotShowAKeyThatItHadShownExpired`.

**Cost.** A node that restarts while its standby is cut off refuses those keys too, and the scans that have them.

**Not fixed,** and only read. The key can still return through a node that has run all along, if only its range went back, or for up to a second at a standby that has just replaced another.
