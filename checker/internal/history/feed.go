package history

import (
	"cmp"
	"fmt"
)

// A Consumer follows a change feed, and stores each batch together with its cursor.
type Consumer struct {
	Name      string // Those with one name divide the table into shares.
	Inventory bool
	Scan      bool // It began in mid load, with a first scan.
	Began     Time // By then it had its first cursor.
	Changes   []Change
	Notices   []Notice
	Error     string // Why it did not reach the end of the feed.
	End       Time
}

type Change struct {
	Key, Position             string
	Epoch                     uint64
	Version                   int64
	Number                    int64 // A counter's or a slot's value, or a row's id. It is -1 for a value that nobody wrote.
	Deleted, Expired, Scanned bool
	Expires                   Time
	State, Lines, Order       string // Of a cart.
	At                        Time   // When it arrived.
}

func (c Change) String() string {
	return fmt.Sprintf("[%.60s epoch=%d version=%d (%v) number=%d deleted=%t expired=%t scanned=%t %s %s, got at %v]",
		c.Key, c.Epoch, c.Version, Time(c.Version), c.Number, c.Deleted, c.Expired, c.Scanned, c.State, c.Lines, c.At)
}

// A Notice says that a failover dropped some of the first Before changes.
type Notice struct {
	First, Last string
	Epoch       WireInt `json:"after_epoch"`
	Version     WireInt `json:"after_version"`
	Before      int
}

func (n Notice) Covers(ch *Change) bool {
	return n.First <= ch.Position && ch.Position <= n.Last &&
		cmp.Or(cmp.Compare(ch.Epoch, uint64(n.Epoch)), cmp.Compare(ch.Version, int64(n.Version))) > 0
}
