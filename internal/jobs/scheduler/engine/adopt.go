package engine

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
)

// Adopted tasks start at so many a second for each live node, so that a lost
// cell's work does not land all at once.
const (
	adoptionsPerNode = 2
	minAdoptions     = 10
)

// adopt takes a shard into a new epoch of its span. The last home granted leases
// only while it held the span, which it had ceased to before this one could open it.
func (d *Shard) adopt(spanEpoch fleet.Epoch) {
	h := &d.header
	moves := reign(max(int64(spanEpoch)-int64(h.SpanEpoch), 1))
	if max(spanEpoch, h.SpanEpoch) > 1 {
		h.Adopting = job.LeaseWait
	}
	h.Last, h.SpanEpoch = (max(reignOf(h.Last), h.Reserved) + moves).first(), spanEpoch
	d.adopted = true
	d.touch(headerRow)
}

// Adopted reports whether this opener has taken the shard into its present epoch.
func (d *Shard) Adopted() bool { return d.adopted }

func (b *Board) paceAdoptions() {
	live := 0
	for _, n := range b.nodes {
		live += oneIf(n.live && !n.remote())
	}
	rate := float64(max(adoptionsPerNode*live, minAdoptions))
	b.stirred = b.stirred || b.adoptions < 1
	b.adoptions = min(rate, b.adoptions+rate*(b.now-b.ticked).Seconds())
}
