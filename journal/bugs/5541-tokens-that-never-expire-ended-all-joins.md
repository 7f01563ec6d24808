# Tokens that never expire ended all joins

- Found by: an independent review of the project's records, item 31
- Test: `TestTokensThatNeverExpireLeaveRoomForOthers` in `internal/auth/credentials`

After 10,000 tokens with no ttl, even revoked ones, no token could be made, so no node could join. Their records must be kept for ever, or an old disk would bring them back, and all tokens shared one limit.

Join tokens, other tokens with a ttl, and tokens with none now have 10,000 places each. The first two kinds are forgotten 30 days after they expire. A keyring can be three times as large as before.

The review proposed counting only valid tokens. The keyring would then have no bound, and two nodes that differ must send all of it within 2 s.
A fleet can still make only 10,000 tokens with no ttl, and 10,000 revocations of jobs. Both refusals now say what to do instead.
