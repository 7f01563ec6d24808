package liveness

import "time"

// RoomSilence suits peers that share a room, where a round trip takes no time to
// speak of. A longer silence is taken to mean that they are further apart.
const RoomSilence = 150 * time.Millisecond

// A Distance is the round trip that a node's timers allow for. It is zero in a room.
type Distance time.Duration

// A Wait is a timer's length in a room, and the round trips that it must outlast.
type Wait struct {
	InRoom     time.Duration
	RoundTrips int
}

// For returns the length of a wait at this distance.
func (d Distance) For(w Wait) time.Duration {
	return w.InRoom + time.Duration(w.RoundTrips)*time.Duration(d)
}

// Distance follows from the silence, so that there is one setting to get right. A
// silence must outlast a heartbeat's interval and a lost packet, which is resent after
// about three round trips. That leaves a fifth for each: 170 ms of one second.
// Waiting for a processor is part of a round trip too.
func (m *Monitor) Distance() Distance {
	return Distance(max(m.patience.base-RoomSilence, 0)/5 + m.Crowding())
}

// Crowding is how long anything on this machine may have to wait for a processor.
// It is zero until this node has itself been late by more than a silence. Timers
// that blame a peer or a disk must allow for it, or a machine that is short of time
// spends the rest on elections.
func (m *Monitor) Crowding() time.Duration { return m.patience.crowding() }
