package client

import "time"

const (
	busyLink    = 8   // Unanswered requests. With fewer, each new one is sent at once.
	gatherShare = 3   // A busy link's frame waits for one request for each this many unanswered,
	fullFrame   = 256 // or for this many,
	maxGather   = time.Millisecond
)

// A gathering decides when a link's writer should send.
//
// A frame costs both ends a system call and a wake-up, which is more than the
// requests in a small one. So a busy link sends a few frames in each round trip.
// The wait is a share of the time that answers take anyway, and ends sooner as
// they arrive. Only a lull makes it last for maxGather.
type gathering struct {
	unanswered int
	gathered   int // New requests since the last frame.
	limit      *time.Timer
	limited    bool // The timer is running.
}

func newGathering() gathering {
	g := gathering{limit: time.NewTimer(time.Hour)}
	g.limit.Stop()
	return g
}

// ripe reports whether to send now. If not, limit will say when.
func (g *gathering) ripe() bool {
	if g.unanswered < busyLink || g.gathered*gatherShare >= g.unanswered || g.gathered >= fullFrame {
		return true
	}
	if !g.limited {
		g.limited = true
		g.limit.Reset(maxGather)
	}
	return false
}

func (g *gathering) sent(requests int) {
	if g.limited {
		g.limit.Stop()
	}
	g.unanswered, g.gathered, g.limited = g.unanswered+requests, 0, false
}

// answered is also given all that the client still waits for, so that answers
// which never come do not keep the link busy for ever.
func (g *gathering) answered(requests, pending int) {
	g.unanswered = min(max(g.unanswered-requests, 0), pending)
}
