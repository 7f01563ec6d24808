# Inline Redis commands were read with Go's escapes

- Bug: clients-26
- Status: fixed
- Found by: an independent test of the clients
- Test: `TestReading` in `internal/server/redis/resp`

In a bulk load, `'men\'s'` and `"\/"` closed the connection, and `"\101"` and `size="XL"` stored other bytes than Redis does.

The reader used `strconv.UnquoteChar`. It now knows just the escapes that Redis knows, and lets a quote open inside a word.
The cost is that an unquoted word with a lone quote in it is now an error, as it is in Redis.
