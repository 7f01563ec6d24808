// Package history defines the record of a scene: what clients sent and got back, and what was done to the fleet meanwhile.
package history

// A Restore is what a new fleet held once a backup had been restored into it.
type Restore struct {
	Backup  string // The name of its folder.
	Ledgers []Ledger
	Steps   []Step // A read of each slot.
	Repeats []Call // Of writes with own request ids, after the ledgers were read.
}

// A Note is a command that was run during the record, such as a fault or a failover.
type Note struct {
	Begin, End Time
	Command    string
	Exit       int
	Output     string
}

// A History is the whole record of one scene.
type History struct {
	Name       string // Makes its keys and jobs its own.
	Begin, End Time   // Of the load.
	Pace       Time   // Between two writes to a quiet ledger.
	Table      string
	Waits      bool // The inventory if there is one, and otherwise the table, was made with --wait-remote.
	RowSize    int
	Repeats    bool // Writes with own request ids are repeated at the end, and in each restored fleet.
	LagLimit   Time // The table's, if it has one.
	Skewed     bool // The clock of the last roaming client is wrong.
	Nodes      []Node
	Pauses     [][2]Time // When the recorder itself was kept from running.
	SlowSyncs  [][2]Time // When the disk that the fleet shares kept it waiting.
	Calls      []Call    // By End, once loaded.
	Slots      []Slot
	Steps      []Step // In order, for each slot.
	Restores   []Restore
	Logs       []string // The lines of the nodes' logs that tell of a crash or of a failed check.
	Ledgers    []Ledger
	Statuses   []Status
	Jobs       []Job
	Instances  []Instance
	Notes      []Note
	Keep       Time // The inventory's --keep.
	Carts      []*Cart
	Restocks   []*Restock
	Counts     []*Count
	Tallies    []*Tally
	Consumers  []*Consumer
	Probes     []Probe
}

// TableWaits reports whether every write to the table waits for a second cell.
func (h *History) TableWaits() bool { return h.Waits && h.Keep == 0 }
