package clientconn

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

const (
	// maxOpsInFrame bounds the work of one frame.
	maxOpsInFrame = 1 << 17

	// A command of nine bytes takes forty times as much once it is decoded. So a frame is decoded one hand-off at a time,
	// and a hand-off is closed at maxHandOffOps operations. While all sessions together are handing off maxDecodedOps,
	// which take about 24 MiB, it is closed at fewHandOffOps.
	maxHandOffOps = 4 * maxHandOff
	fewHandOffOps = 32
	maxDecodedOps = 1 << 16
	decodedOpCost = 384

	// A decoded command points into its frame, and keeps all of it for as long as the command waits. So a command of a
	// client's frame that is larger than sharedFrame is copied out.
	sharedFrame = 16 << 10
)

// submit hands on a frame's commands. If any is malformed, none runs.
func (s *session) submit(ctx context.Context, body []byte) error {
	left, ok := countCommands(body)
	if !ok {
		return wire.ErrMalformed
	}
	decoded := &s.node.Frames().decodedOps
	r := codec.NewReader(body)
	copyOut := len(body) > sharedFrame && s.purpose != wire.ForAgent
	if copyOut { // The copies wait for the node beside the frame.
		s.meter.Charge(int64(len(body)))
		defer s.meter.Charge(int64(-len(body)))
	}
	var arrived arrivals
	for left > 0 {
		requests, ops := s.decode(r, &left, handOffOps(decoded), copyOut, &arrived)
		if len(requests) > 0 {
			decoded.Add(int64(ops))
			s.meter.Charge(int64(ops) * decodedOpCost)
			s.node.Submit(ctx, requests)
			s.meter.Charge(int64(-ops) * decodedOpCost)
			decoded.Add(int64(-ops))
		}
		if len(s.refused) > 0 {
			s.refusals.add(s.refused, admission.RetryAfter)
		}
	}
	return nil
}

func handOffOps(decoded *atomic.Int64) int {
	if decoded.Load() >= maxDecodedOps {
		return fewHandOffOps
	}
	return maxHandOffOps
}

// countCommands also reports whether a frame is whole commands, within maxOpsInFrame. Reading a frame twice costs less than
// allocating for commands that it does not have.
func countCommands(body []byte) (commands int, ok bool) {
	var scratch [4]kv.Op
	for r, ops := codec.NewReader(body), 0; r.More(); commands++ {
		r.Uint()
		ops += max(1, len(kv.ReadCommandInto(r, scratch[:]).Ops))
		if r.Err() != nil || ops > maxOpsInFrame {
			return 0, false
		}
	}
	return commands, true
}

// decode reads one hand-off of the commands that are left, and counts their operations. It puts the refused in s.refused,
// and allocates nothing for them. It keeps no spare room for later, since that would keep this frame too.
func (s *session) decode(r *codec.Reader, left *int, maxOps int, copyOut bool, arrived *arrivals) (requests []replica.Request, ops int) {
	var shedders admission.Shedders
	if s.purpose != wire.ForAgent {
		shedders = s.node.Shedders()
	}
	s.refused = s.refused[:0]
	var spareOps []kv.Op
	for ; *left > 0 && ops < maxOps && len(requests) < maxHandOff; *left-- {
		expected := min(*left, maxOps-ops)
		if len(spareOps) == 0 {
			spareOps = make([]kv.Op, min(expected, kv.MaxOps))
		}
		call, cmd := wire.CallID(r.Uint()), kv.ReadCommandInto(r, spareOps)
		ops += max(1, len(cmd.Ops))
		if err := s.check(&cmd); err != nil {
			s.turnAway(call, &cmd, kv.Failure(kv.BadRequest, "%v", err))
			continue
		}
		restore, found := s.resolveAlias(&cmd)
		if !found {
			s.turnAway(call, &cmd, kv.Result{Code: kv.NotHome})
			continue
		}
		p := cmd.Position()
		if !shedders.Admit(&cmd, p) {
			s.refused = append(s.refused, call)
			s.turnedAway(&cmd, kv.Overloaded)
			continue
		}
		if copyOut {
			cmd.Ops = copyOps(&cmd)
		} else {
			spareOps = spareOps[min(len(cmd.Ops), len(spareOps)):]
		}
		if len(requests) == cap(requests) {
			requests = slices.Grow(requests, min(expected, maxHandOff-len(requests)))
		}
		requests = append(requests, replica.Request{
			Command: cmd, Position: p, Caller: restoring(arrived.callerOf(s, &cmd), restore),
			Call: uint64(call), Agent: s.purpose == wire.ForAgent,
		})
	}
	return requests, ops
}

func (s *session) turnAway(call wire.CallID, cmd *kv.Command, result kv.Result) {
	s.turnedAway(cmd, result.Code)
	s.send(wire.Frame(wire.KindResults, wire.AppendAnswer(nil, call, &result)))
}

// copyOps returns a command's operations with bytes of their own.
func copyOps(cmd *kv.Command) []kv.Op {
	ops, own := slices.Clone(cmd.Ops), make([]byte, 0, cmd.Size())
	for i := range ops {
		op := &ops[i]
		for _, field := range [...]*[]byte{&op.Key, &op.Value, &op.If.Value, &op.After} {
			if *field != nil {
				start := len(own)
				own = append(own, *field...)
				*field = own[start:len(own):len(own)]
			}
		}
	}
	return ops
}
