# The festival again, on separate machines

> **Superseded** as a measurement by [6760](6760-the-festival-at-full-rate.md).

## The question, written before any machine was borrowed
One machine of 32 cores does not hold 150,000 writes/s in three cells of 30, because the nodes and the load compete for its cores ([4081](4081-the-festival-on-separate-machines.md)).
The streams have been rewritten since the last runs on separate machines, and those runs left the leaders unevenly loaded.

So: what rate does today's code hold, do evenly loaded leaders remove the refusals, and what gives way next?
We use the layout of the last run, ten machines of 8 cores a cell and twelve for the load. With six a cell, the machines were 70% busy while the streams were far behind, and nine for the load ran late.
