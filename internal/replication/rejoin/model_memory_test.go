//go:build !race

package rejoin

// This file adds shared memory, and snapshots of whole machines, to the model. The product keeps no seal in shared
// memory, because of what the search finds here.

// An image is a snapshot of a machine, with its memory. A search makes only one, and only of the first node.
type image struct {
	saved     bool
	node      node
	witnesses set  // Those of the seal in its memory or on its disk.
	at        int8 // The last entry of that seal.
}

// crash has a sound replica begin to keep a seal in shared memory, or ends the process that keeps it.
func (m *model) crash(s state, n int, try attempt) {
	if !m.does(sharedMemory) || n != 0 || !s.nodes[n].sound() {
		return
	}
	if next := s; s.seal.live {
		next.seal.restarted(n)
		next.nodes[n].flags = s.nodes[n].flags&^confirmed | mute | sealed
		try(next, "n%d crashes, and starts again on the same boot%.0d", n, 0)
	}
	others := s.used() &^ (1 << n)
	for up := others; up > 0 && s.seal.witnesses == 0; up = (up - 1) & others {
		next := s
		next.seal = seal{node: int8(n), witnesses: up, live: true}
		try(next, "n%d keeps a seal in shared memory, with the witnesses %05b", n, int(up))
	}
}

func (m *model) saveImage(s state, n int, try attempt) {
	v := s.nodes[n]
	if n != 0 || s.image.saved || !(m.does(imagesAtRest) && v.is(sealed) || m.does(imagesRunning) && v.sound()) {
		return
	}
	if s.image = (image{saved: true, node: v}); int(s.seal.node) == n {
		s.image.witnesses, s.image.at = s.seal.witnesses, s.seal.at
	}
	try(s, "the machine of n%d is saved, with its memory%.0d", n, 0)
}

// restoreImage counts as one bad disk.
func (m *model) restoreImage(s state, n int, try attempt) {
	if s.faults++; n != 0 || !s.image.saved || int(s.faults) > m.faults {
		return
	}
	s.seal.restarted(n)
	v := &s.nodes[n]
	*v = s.image.node
	if v.flags |= bad; m.does(imagesResume) {
		try(s, "the machine of n%d is put back, and its process goes on%.0d", n, 0)
	}
	if v.flags = v.flags&^confirmed | mute; s.image.witnesses != 0 && s.image.at == v.at {
		v.flags |= sealed
	}
	try(s, "the machine of n%d is put back, and a new process starts%.0d", n, 0)
}
