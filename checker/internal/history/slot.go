package history

import (
	"fmt"
	"strings"

	"github.com/cellstone/cellstone/client"
)

// A Slot is a key that one owner writes and reads, one request at a time, so that what it must hold can be worked out.
// It is given up after a write whose outcome stays unknown.
type Slot struct {
	Owner   int
	Numeric bool // It holds a number. The others hold a number, a colon, and noise.
	LongKey bool // Its key is as long as a key may be.
}

// A Step is what one request, with its retries, did to one slot.
type Step struct {
	Slot       int
	Op         string // get, put, create (a put if absent), add (of 1), expire or delete.
	Protocol   Protocol
	Node       string
	From       string // Of a read at the end: "home", "standby", "backup", or "fading" for a standby that is within its lag of the key's expiry.
	Begin, End Time
	Value      int64
	Size       int
	TTL        Time // Zero for none.
	Keep       bool // A put keeps the expiry.
	Wait       bool
	Oversize   string // "always" if the request is beyond a limit, and "perhaps" if that depends on what is stored.

	Outcome Outcome
	Code    string
	Epoch   uint64 // Zero if the protocol does not say.
	Version int64  // Likewise.
	Told    bool   // The answer says whether the key was there.
	Found   bool
	Got     int64 // The number that was read or added up: -1 for a value that nobody wrote, and 0 if none was returned.
	Expires Time  // Zero for never, and negative if the answer does not say.

	Lag       Time // Of a read at a standby. Negative if unknown.
	Watermark Time
}

func (s Step) String() string {
	expires := fmt.Sprint(int64(s.Expires))
	if s.Expires > 0 {
		expires = s.Expires.String()
	}
	if s.Watermark > 0 {
		expires += fmt.Sprintf(" lag=%.3f watermark=%v", s.Lag.Seconds(), s.Watermark)
	}
	return fmt.Sprintf("[%s slot=%d %s %s%s %v..%v value=%d size=%d ttl=%.3f keep=%t wait=%t %s: %s %s epoch=%d version=%d told=%t found=%t got=%d expires=%s]",
		s.Op, s.Slot, s.Protocol, s.Node, s.From, s.Begin, s.End, s.Value, s.Size, s.TTL.Seconds(), s.Keep, s.Wait, s.Oversize,
		s.Outcome, s.Code, s.Epoch, s.Version, s.Told, s.Found, s.Got, expires)
}

func (h *History) OwnerTag(owner int) string { return fmt.Sprintf("{%s-s%d}", h.Name, owner) }

func (h *History) SlotKey(id int, s Slot) string {
	key := fmt.Sprint(h.OwnerTag(s.Owner), "k", id, "/")
	if s.LongKey {
		key += strings.Repeat("x", client.MaxKeySize-len(key))
	}
	return key
}
