package session

import (
	"time"

	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/replica"
	"github.com/cellstone/cellstone/internal/traffic"
	"github.com/cellstone/cellstone/internal/wire"
)

// An arrival is the caller of one frame's reads, or of its writes. Sharing it lets
// every request be timed for one reading of the clock at each end of a frame.
type arrival struct {
	*session
	kind traffic.Kind
	at   time.Time
}

// arrivals are one frame's, made as they are needed.
type arrivals [len(traffic.Kinds)]*arrival

func (all *arrivals) callerOf(s *session, cmd *kv.Command) replica.Caller {
	if s.purpose == wire.ForAgent {
		return s
	}
	kind := traffic.KindOf(cmd)
	if all[kind] == nil {
		all[kind] = &arrival{s, kind, time.Now()}
	}
	return all[kind]
}

// Answer implements replica.Caller.
func (a *arrival) Answer(call uint64, result *kv.Result) {
	a.session.Answer(call, result)
	a.traffic.Note(a.kind, result.Code, max(a.opened.Sub(a.at), 0))
}

// turnedAway counts a command that never reached the node.
func (s *session) turnedAway(cmd *kv.Command, code kv.Code) {
	if s.purpose != wire.ForAgent {
		s.traffic.Note(traffic.KindOf(cmd), code, 0)
	}
}
