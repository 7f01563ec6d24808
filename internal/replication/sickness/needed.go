package sickness

import "time"

// A sick node's leaderships go to its peers. If those have no time for more, their clients are refused, which is worse than
// a mild delay. So a node that has lately seen an overloaded peer is slower to call itself sick, and quicker to recover.
const (
	neededMemory    = time.Minute
	neededTolerance = 3 // Times the harmless delay.
)

// NoteOverloadedPeer says that a peer is refusing or delaying its clients.
func (d *Detector) NoteOverloadedPeer(now time.Duration) {
	d.neededUntil = now + neededMemory
	d.probation.forgetRelapses()
}

// tolerated returns the delay that is not held against the node at present. Packet loss is never mild.
func (d *Detector) tolerated(now time.Duration, resource Resource) time.Duration {
	if now < d.neededUntil && resource != Network {
		return neededTolerance * harmless[resource]
	}
	return harmless[resource]
}
