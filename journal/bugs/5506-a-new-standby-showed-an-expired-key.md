# A new standby showed an expired key

**Found by** reading, in [5303](5303-an-expired-key-returned-at-a-restored-standby.md), and then shown by a story. It has not been shown on real processes.

**How it showed.** A standby said that a hold had expired, and was replaced. Its successor was cut from the home just then, and found the hold.

**Cause.** A standby judges ttls by the present less its lag, and a successor may be a little further behind.

**Fix.** The stream's head records when a copy replaced a standby. A read is refused if it would show a key whose expiry is before that moment, or within a lease of it, and has passed.
The old standby can go on for that long. Clients retry, and the refusal ends once the stream is current up to the expiry.

**Test.** `TestStoryANewStandbyDoesNotShowAKeyThatTheOldOneHadShownExpired`.

**Cost.** For about 9 s after a replacement, remote reads of a key are refused between its expiry and the stream's passing it. So are the scans that have it.
