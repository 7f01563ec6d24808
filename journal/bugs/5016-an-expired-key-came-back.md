# An expired key came back

`TestStoryAMachineThatHasJustWokenUnderstatesNoLag` failed on 5 of 96 seeds, in the work that commit 3d686ac4 keeps. The fix comes from there.

A leader was frozen with both its clocks. When it woke, it found a key that had expired meanwhile, and ran a write that removed the key's ttl. Only writes that set a ttl waited to learn the time.

A write that looks at a key with a ttl now waits too. A read that has shown such a key by a clock that proves to be behind is tried again.
`TestStoryALeaderThatHasJustWokenFindsNoExpiredKey` aims at both, and each failed on its first seed without the fix.

Such a write costs a second round trip within the cell. In a range that has any ttl, every write but a plain put costs one more lookup of its keys.
