package stats

// A Stage is one step of a write's way through a node. Each is timed once for a whole batch.
type Stage uint8

const (
	Tick     Stage = iota // From one paced round to the next. A request waits for half of that, on average.
	Decode                // The last part of that, in which requests are decoded and their rows read.
	Queue                 // The wait of a batch's first request in its range's queue.
	Evaluate              // Running a batch.
	Commit                // From the start of the iteration that ran a batch, until a majority had it.
	Sync                  // One write to the log, with its sync.
	Spill                 // One spill of the store's write buffers.
)

// StageNames are by Stage.
var StageNames = [...]string{"tick", "decode", "queue", "evaluate", "commit", "sync", "spill"}

// Stages has a Timer for each Stage.
type Stages [len(StageNames)]Timer
