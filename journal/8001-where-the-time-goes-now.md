# Where the festival's time goes now

## The questions, written before each loan of machines
One machine is full at 200,000 writes/s ([6760](6760-the-festival-at-full-rate.md)), so only separate machines can answer these.

1. A rehearsal on eleven small machines: do the schedule of faults and the measurements work, so that no time at full size is spent on them?
2. With the changes to admission, the client, rounds, placement and streams, what rate is served whole for three minutes, through a power loss and a limping machine? What binds next?
3. On nine servers, each as loaded as the festival's: a refusing loop is on a processor for under half of its busy time. What does it wait for, and does a thread's priority cure that?
4. With larger frames, placement by each loop's time, and batches that grow with the turn: is 1,200,000 held, and do huge pages lower the CPU?
5. On the merged code, beside a70e083e on the same machines: is 1,200,000 served whole for three minutes, with both faults and balanced books? What does each part gain by itself?
