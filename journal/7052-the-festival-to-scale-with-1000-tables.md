# The festival to scale, with 1,000 tables

## The question, written before any machine was borrowed
No table beyond the 11th has been made in 27 real cells, because one machine runs out of cores ([4452](4452-the-targets-for-full-size.md#the-12th-table-in-27-cells)). And 1,026 nodes last ran before keepers, shared tables' later changes and the admission of cells ([4082](4082-the-festival-to-scale.md)).

Does that fleet still come up, does it take 1,000 tables under load, does it then live through the festival's story, and how many cores does it use?
It filled three quarters of 18 machines of 8 cores, which was too full to be stable, so we take 24, and one for the load.
