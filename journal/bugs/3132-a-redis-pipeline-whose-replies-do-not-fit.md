# A Redis pipeline whose replies do not fit

## The problem

redis-py writes a whole pipeline before it reads. With one INCR and 200,000 GETs of 1,000 bytes, the replies filled the connection's memory, the node stopped reading, and both waited.
The library timed out and sent everything again, ten times, so the counter was 11. Redis keeps replies without a bound, and counted 1.

## Options

| | |
| --- | --- |
| Keep every reply, or spill them to disk | One client could take the node's memory, or the disk that checkout needs. |
| Keep the commands and run them later | That only moves the limit, by about ten times for this load. |
| Close the connection | The library sends it all again. |
| Refuse as soon as memory is tight | A client that reads while it writes, and is only slow, would be refused where it used to be slowed. |
| **Refuse once the client is seen to be stuck** | Chosen. |

The client counts as stuck when nothing of the connection is at the store, the kernel has had no byte of ours acknowledged for a quarter of the timeout, and so many bytes wait in the socket that the client may be blocked in a write.
The end of a write is a poor sign of progress, because the kernel wakes a writer only when a third of a buffer of up to 4 MiB is free. The count of acknowledged bytes is finer.

All the refusals of a run share one slot, which has a count, so two million of them take no more memory than one. MULTI and EXEC are refused too, but still open and end the transaction.
Answering them as usual would have needed a slot for each, and a pipeline of transactions would have had no bound.

## The result

The report's pipeline of 300,000 GETs now gets every reply, in a script that takes 8 s with the start of its fleet. A client that writes for over a minute without reading is still disconnected.

## A limit that differed from the guide

The guide gives a connection a minute to show a token, but a node closed one that had sent no byte for 10 s, as a pool's spare connections and a person at `redis-cli` do. The 10 s now start with the first byte.
The other limits in the guide were compared with the code, and agree.
