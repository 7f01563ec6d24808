# A restored cell is closed as a whole

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/sim -run 'ClosesTheSpansThatLackNothing|TrustClosesOnly'`

After a restore, only the spans that lacked writes were closed. The others took writes, which the operator erased by putting the later disks back ([bugs/8503](bugs/8503-later-disks-erased-a-write.md)).

## How to close a range that lacks nothing

| Option | |
| --- | --- |
| Do not confirm a cold range while another has gone back | Nothing is stored. But the loss is often found later: by a comparison, or by marks that come late. |
| Make such a range cold again | No range has ever gone cold within one leadership, and streams, keepers and moves all read that state. |
| Keep a flag in the leader's memory | Each change of leader would open it for up to a second, and leaders move a lot after a restart. |
| The directory gives each span a new record | The cell knows first, and the directory may be down. |
| **The span manager sets a stored flag with each assignment** | Chosen. Only clients notice it. Uncounted items use it too ([8502](8502-what-a-failover-left.md)). |

A new span manager leaves the flags alone until every home has answered, or for 10 s, since it has yet to hear of the loss again.

## Telling a restore from a trust

Both leave a cold range that lacks writes. That the metadata range was cold does not decide it: a trust may include that range, and a later span manager never saw it cold.
But marks carry each range's trust epoch. A loss is put down to a trust if the range's epoch is above that of its marks, and then closes nothing else. With no marks, any earlier trust of that range gets the blame.

## The cost

- A restored cell serves no table until it is failed over or adopted, which needs the directory. Before, its idle spans served. Its jobs are not held.
- After a power cut, a span with no standby opens only once the cell's other homes have been compared, or after 2 s. Other spans do not wait: in the simulation, writes still come back within 0.52 s.
- One bit in a range's state, from protocol 15.

## What is left

A restore that nothing shows at first, because the directory and the standbys are slow or down, still opens some spans until it is noticed. Status does not say `went_back` meanwhile.
