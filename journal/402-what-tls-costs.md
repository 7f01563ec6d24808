# 402. What TLS costs

The target is at most 15% of the checkout rate. All figures are from one cell of three nodes that shared 12 cores with their load, on a machine with a load average of 150 to 290.

## Runs could not tell

Writes per core-second at 40,000 writes a second, in three alternating rounds of 10 s:

| | | | |
| --- | --- | --- | --- |
| No TLS | 19,244 | 16,361 | 18,781 |
| TLS | 14,861 | 23,286 | 17,057 |

The noise is larger than any difference. `go run -C bench . --systems cellstone --tls --repeats 3` makes the real comparison, and wants a quiet machine.

## A profile could

One node for 12 s, at 150,000 writes a second. `crypto/tls`, without the system calls under it, had 2.9% of the samples: 1.1% encrypting, 0.8% decrypting, and the rest copying and framing.
Frames already carry many requests each, so there are few records.

We had expected system calls to be the larger cost. A `tls.Conn` has no `writev`, and makes a call for every frame and every 16 KiB. `wire.SecureConn` gathers the records of one batch into one write:

| Share of the node's CPU | Writing to sockets under TLS |
| --- | --- |
| A call for each record | 3.4% |
| Gathered | 2.2% |

That is one run of each, and less than we guessed. We kept it, since the type is needed anyway: `tls.Conn.Close` writes a farewell, and can wait 5 s for a peer that is paused.
