package spanmanager

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const stateFormat = 2

// state is all that a span manager stores.
type state struct {
	Serial uint64    `json:"serial"`
	Map    fleet.Map `json:"map,omitzero"`

	// Strays are kept until the map has retired copies for them. See fleet.Span.Strands. AwaitsCutFrom keeps others for a while.
	Strays []fleet.Span `json:"strays,omitempty"`

	// LoneHomes become Strays once their copies are no longer standbys. See lonehomes.go.
	LoneHomes []fleet.Span `json:"lone_homes,omitempty"`

	// Unplaced name the copies here that have lost their places, and are not yet freed, each as a home. See unplaced.go.
	Unplaced []fleet.Span `json:"unplaced,omitempty"`

	Ended []fleet.StreamID `json:"ended,omitempty"` // Streams whose rows have yet to be deleted.

	Logs []heldLog `json:"logs,omitempty"` // Those that the map no longer names, and that are not yet freed. See logs.go.

	Freed []keyspace.Bounds `json:"freed,omitempty"` // Only folder format 6 added to these. See stillHeldEmpty.
}

// stateChanges are one entry of the record's log.
type stateChanges struct {
	Map  fleet.Changes `json:"map"`
	Rest state         `json:"rest"` // Without its map.
}

func (s state) ChangesTo(next state) stateChanges {
	changes := stateChanges{Map: s.Map.ChangesTo(&next.Map), Rest: next}
	changes.Rest.Map = fleet.Map{}
	return changes
}

func (s state) With(changes stateChanges) (state, error) {
	m, err := s.Map.With(changes.Map)
	if err != nil {
		return s, err
	}
	changes.Rest.Map = *m
	return changes.Rest, nil
}
