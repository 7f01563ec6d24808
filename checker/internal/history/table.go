package history

// A Probe is one call on a table that the scene may drop and create again. Each key is put once.
type Probe struct {
	Table, Key string
	Kind       Kind // Put, Get or Remote.
	Protocol   Protocol
	Node       string
	Begin, End Time

	Outcome Outcome
	Code    string
	Found   bool
	Lag     Time // Negative if unknown.
}
