# A new fleet starts at the newest protocol

Several fixes for lost data need protocol 15. Under [4200](4200-rolling-upgrades.md) a new fleet began at its build's oldest protocol, so it would have lacked them until somebody ran `upgrade finalize`, which nothing tells a new user to do.
But a node or a cell that joins a fleet must never raise its protocol: that would fence out the nodes which still run the old build.

| Option | Why it was or was not taken |
| --- | --- |
| Every empty folder starts at the newest | A replaced disk in a mixed fleet would finalize the upgrade. |
| The directory's founder does | A directory that replaces a lost one looks just like a first one ([6211](6211-who-begins-a-fleet.md)), so it would finalize an existing fleet. |
| `fleet up` and `dev up` finalize at their end | It misses a fleet that is made with `cell init`, and needs every node to be live. `fleet up` is also run on existing fleets. |
| **The step that begins a fleet records the protocol** | Taken. It is atomic with the fleet's ID, and a node that is dead at the time learns it with the map. |

A lone cell begins when it is founded, so its founder advances then. A fleet begins with its first table, so the directory then writes `protocol` in the fleet's map, and each node advances when it gets that map.
The directory also records a protocol that a finalization has activated. Before, a cell that joined later, or a new directory, learned that only from the hello of a new connection.

**The cost:** a new fleet cannot go back to the previous build, and all its nodes must start with one program. The simulation now runs at the newest protocol, and at an older one with `-protocol`.

`TestOnlyAFoundingStartsAtTheNewestProtocol` in `internal/lab/drill` shows both rules on real processes.
