# A lagging standby expired a key that its home had renewed (clients-22)

An independent test of the clients put a hold with a ttl, cut the link to its standby, and confirmed the hold at the home. Remote reads gave "held", then "not found", and then "paid". The home had never lacked the key.

The standby judged old rows by its present time. A remote read now judges them at the time up to which its stream is complete: the present less the stated lag, or the watermark if that is later.
The range logs each expiry that a read has seen pass, so that time never goes back.
The first attempt went by the lag alone, and kept that time only in memory. An independent test saw an expired hold beside its successor (retries-2), because the lag is only an upper bound,
and saw an expired key return after a restart (retries-1). Many stories failed on the first, though the fleet's random seeds had passed.
To refuse reads of such keys instead would refuse most scans of a tag with many ttls.

The tests are `TestAStandbyExpiresNoKeyThatItsHomeMayHaveRenewed` and `TestAStandbyShowsNoExpiredKeyBesideALaterWrite`. The simulation had demanded the old behavior, and now demands that a standby expires a key within its stated lag.
The cost is that a remote read can show a key that expired within its lag, as it can any other old state.
