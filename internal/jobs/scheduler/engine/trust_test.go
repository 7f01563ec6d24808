package engine

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestAnUntrustedTaskWaitsForANodeThatHidesItsKeysAndHoldsUpNoOther(t *testing.T) {
	r := reopen(t, nil, 1, 0)
	exposed := r.calls[0]
	exposed.Fitness.TrustedOnly = true
	r.CheckIn(exposed)
	untrusted := specOf("untrusted", cell.PoolBatch, 1)
	untrusted.Spec.Delegation.Untrusted, untrusted.Spec.Priority = true, 100
	r.shard.Submit(untrusted)
	r.shard.Submit(specOf("trusted", cell.PoolBatch, 1))
	waiting := r.shard.parts["untrusted"].tasks[0]
	if offers := r.Place(); offers != 1 || waiting.line == nil {
		t.Errorf("%d tasks were offered, and want only the admin's", offers)
	}
	if room := r.Rooms([]Want{{Demand: waiting.demand(), Count: 1}})[0]; room.Count > 0 {
		t.Errorf("another cell is told of %+v", room)
	}
	if placed := r.Reserve("north", []Reservation{{Task: waiting.id(), Demand: waiting.demand()}}, nil, 0); len(placed) > 0 {
		t.Errorf("another cell was given %+v", placed)
	}
	if r.CheckIn(r.calls[0]); r.Place() != 1 {
		t.Error("it was not offered to a node that hides its keys")
	}
}
