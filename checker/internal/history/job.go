package history

// An Instance is one run of a task. It was certainly alive at or before First, and at or after Last.
type Instance struct {
	Job, Node   string
	Task        int
	Lease       uint64
	Nonce       int64
	First, Last Time
	Done        bool
	Writes      int
	LastWrite   Time   // Its last write that was acknowledged began after this.
	Overwrote   uint64 // The highest lease that one of its writes replaced.
}

type Job struct {
	Name       string
	Tasks      int
	Service    bool
	Checkout   bool // Each of its tasks needs a whole node of that pool, so some wait for a loan.
	Begin, End Time
	Outcome    Outcome
	State      string // At the end.
	Evidence   string // Its status and output, if it was not heard to succeed.
}
