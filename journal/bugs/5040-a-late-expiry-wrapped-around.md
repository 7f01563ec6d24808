# A late expiry wrapped around (callers-3)

**Found by** an independent test of the clients. A put with `Until(time.Unix(math.MaxInt64, 0))` answered ok, and the key was gone. `Expire` with it deleted the key.

**Cause.** `Time.UnixMicro` overflowed, and a result below 1 was taken for a time that had passed.

**Fix.** `kv.TimestampOf` saturates, so the usual check of an expiry refuses the request as invalid.

We read the other conversions of users' numbers, in the gateway, Redis, job files, sizes and flags. `adminapi.Millis` had the same mistake twice. A count of over 292 years wrapped around,
so a loan's `for_ms` or a table's `lag_limit_ms` could become any value. And a negative time of under 2 ms was rounded to zero, which means no limit. It now saturates, and rounds away from zero.

**Tests.** `TestAnExpiryThatIsTooLateIsNotTakenForOneThatHasPassed`, `TestMillisKeepTheirSignAndNeverWrapAround`.

**Cost.** None.
