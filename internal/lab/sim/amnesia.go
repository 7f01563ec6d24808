package sim

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A range of 2f+1 voters is promised to survive f disks that have lost synced
// data, until their replicas have caught up. This file keeps to that.

// A debt is what a node must have applied again before it counts as caught up:
// in each range, as much as anyone had been sent when it lost its data.
type debt struct {
	indexes map[cell.RangeID]uint64 // Nil until it starts again, when a flipped bit takes its toll.
}

// mayForget reports whether one more bad disk would be within the promise.
func (s *site) mayForget(m *machine) bool {
	others := s.those(func(other *machine) bool { return other != m && !other.caughtUp() })
	return len(others) == 0 || len(others) == 1 && !s.ranges.partners[[2]cell.NodeID{m.id, others[0].id}]
}

// forget notes that a machine has lost synced data, or will at its next start.
func (m *machine) forget(how Happening) {
	s := m.site
	s.tracef(m, "* %s", how)
	s.tally[how]++
	if slices.ContainsFunc(s.besides(m), func(other *machine) bool { return other.forgetful != nil }) {
		s.note(twoForgot, nil)
	}
	m.forgetful = new(debt)
}

// fixDebt is called as a node starts. It may vote again where it has forgotten
// its vote, if the candidate has forgotten it too.
func (m *machine) fixDebt() {
	if d := m.forgetful; d != nil && d.indexes == nil {
		d.indexes = maps.Clone(m.site.wiretap.longest)
		delete(m.site.wiretap.votes, m.id)
	}
}

func (m *machine) caughtUp() bool {
	if m.forgetful != nil && m.forgetful.indexes != nil && m.predecessor == nil && m.up() && m.hasRepaid() {
		m.site.tracef(m, "has caught up")
		m.forgetful = nil
	}
	return m.forgetful == nil
}

func (m *machine) hasRepaid() bool {
	held := m.replicas()
	for _, h := range m.site.ranges.all {
		member, isMember := h.ReplicaOn(m.id)
		replica, holds := held[h.ID]
		own, _ := replica.Range.ReplicaOn(m.id)
		if holds != isMember || holds && (own.ID != member.ID || replica.Leader == 0 || replica.Applied < m.forgetful.indexes[h.ID]) {
			return false
		}
	}
	return m.up()
}

// replicas polls the node from outside.
func (m *machine) replicas() map[cell.RangeID]cell.ReplicaStatusReport {
	held := map[cell.RangeID]cell.ReplicaStatusReport{}
	if p := m.process; p != nil {
		p.guard(func() {
			for _, replica := range p.host.StatusReport().Replicas {
				held[replica.Range.ID] = replica
			}
		})
	}
	return held
}

// wipe replaces the disk by an empty one. The node will get a map from a peer.
func (m *machine) wipe() {
	m.cutPower()
	m.drive = newDrive(m.site.dice, m.site.anyMachine().drive.known)
	m.forget(diskWiped)
}

// restore replaces the disk by an image of what it once was.
func (m *machine) restore(image *drive) {
	m.cutPower()
	m.drive = image.image()
	m.forget(diskRestored)
}

// loseStore is what a node does on finding its store corrupt. The log stays.
func (m *machine) loseStore() {
	m.kill()
	m.drive.store = vfs.NewCrashableMem()
	m.forget(storeLost)
}

// flipBit damages the log, under a running node or not.
func (m *machine) flipBit() {
	if name, ok := m.drive.log.FlipBit("*.log"); ok {
		m.site.tracef(m, "has a bit flipped in %s", name)
		m.forget(bitFlipped)
	}
}
