# A lagging standby expired a key that its home had renewed (clients-22)

An independent test of the clients put a hold with a ttl, cut the link to its standby, and confirmed the hold at the home. Remote reads gave "held", then "not found", and then "paid". The home had never lacked the key.

The standby judged old rows by its present time. A remote read now judges them at the time up to which its stream is complete, which is the present less the stated lag. If the lag is unknown, the range's watermark stands in.
A leader never lets that time go back. It is not stored, so a key that was seen to expire can show again for a moment, if the range's leader changes while the lag is unknown and the home's sweep has not arrived.
To refuse reads of such keys instead would refuse most scans of a tag with many ttls.

The test is `TestAStandbyExpiresNoKeyThatItsHomeMayHaveRenewed`. The simulation had demanded the old behavior, and now demands that a standby expires a key within its stated lag.
The cost is that a remote read can show a key that expired within its lag, as it can any other old state.
