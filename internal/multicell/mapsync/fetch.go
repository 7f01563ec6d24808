package mapsync

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// MethodFetch is how a node gets the map of a span manager or of the directory. Thousands of nodes may ask at once, so each
// answer is encoded only once, and large ones are spaced out. No lease travels with it.
const MethodFetch = "fetch-map"

type fetchRequest struct {
	Have []fleet.Digest `json:"have"`
}

type fetchReply struct {
	Serial uint64 `json:"serial,omitempty"`
	Delta  []byte `json:"delta"` // JSON, compressed with Snappy.
}

// ErrBadDelta reports an answer from which the sender's map cannot be built.
var ErrBadDelta = errors.New("the changes to the fleet's map do not fit any map that was named")

// Fetch returns a cell's map, and its serial there. The caller has some maps already, the likeliest first.
func Fetch(t *actor.Task, cellName string, have ...Version) (serial uint64, _ Version, _ error) {
	reply, err := actor.Call[fetchReply](t, actor.CellLeader(cellName), MethodFetch, fetchRequest{Digests(have)}, actor.Timeout)
	if err != nil {
		return 0, Version{}, err
	}
	var delta fleet.Delta
	text, err := snappy.Decode(nil, reply.Delta)
	if err != nil || json.Unmarshal(text, &delta) != nil {
		return 0, Version{}, ErrBadDelta
	}
	v, ok := Expand(&delta, have...)
	if !ok {
		return 0, Version{}, ErrBadDelta
	}
	return reply.Serial, v, nil
}

// FetchMethod returns what serves MethodFetch. Serial returns that of the present map.
func (h *History) FetchMethod(serial func() uint64) actor.Method {
	return actor.Typed(func(t *actor.Task, req fetchRequest) (fetchReply, error) {
		delta := h.DeltaFor(req.Have...)
		if h.packed[delta.Base] == nil {
			text, _ := json.Marshal(delta) // It is plain data.
			h.packed[delta.Base] = snappy.Encode(nil, text)
		}
		reply := fetchReply{Serial: serial(), Delta: h.packed[delta.Base]}
		if !h.pace.admit(t, len(reply.Delta)) {
			return fetchReply{}, adminapi.Errorf(adminapi.Refused, adminapi.CodeOverloaded, "too many nodes are fetching the fleet's map")
		}
		return reply, nil
	})
}

const (
	// Answers of up to smallAnswer bytes go at once. The others share largeAnswerRate bytes a second, and are refused if
	// they would have to wait for longer than maxWait.
	smallAnswer     = 8 << 10
	largeAnswerRate = 16 << 20
	maxWait         = time.Second
)

// A pace spaces out large answers, so that the requests for leases that arrive among them are answered at once.
type pace struct{ freeAt time.Duration }

func (p *pace) admit(t *actor.Task, size int) bool {
	if size <= smallAnswer {
		return true
	}
	wait := max(0, p.freeAt-t.Now())
	if wait > maxWait {
		return false
	}
	p.freeAt = t.Now() + wait + time.Duration(size)*time.Second/largeAnswerRate
	t.Sleep(wait)
	return true
}
