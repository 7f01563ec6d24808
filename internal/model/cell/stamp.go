package cell

import (
	"encoding/binary"
	"hash/fnv"
)

// A Stamp tells one map from another. The version alone does not: if every disk of the metadata range is put back, the cell
// gives out the same versions again, and some node may have kept a map from the history that was lost.
type Stamp struct {
	Version uint64 `json:"version"`
	Digest  uint64 `json:"digest"`
}

// Stamp reads every row. It leaves out addresses, which a node may know better; see WithAddress.
func (m *Map) Stamp() Stamp {
	hash := fnv.New64a()
	var buffer []byte
	add := func(name string, numbers ...uint64) {
		buffer = append(buffer[:0], name...)
		for _, n := range numbers {
			buffer = binary.AppendUvarint(buffer, n)
		}
		hash.Write(buffer)
	}
	add("", uint64(m.Ledger.LastRange), m.Ledger.Holdings)
	for _, n := range m.Nodes {
		add(n.Name, uint64(n.ID), n.Changed)
	}
	for _, r := range m.Removed {
		add(r.Name, uint64(r.Node), r.Changed)
	}
	for _, t := range m.Tables {
		add(t.Name, uint64(t.ID), t.Changed)
		for _, part := range t.Parts {
			add("", uint64(part.First), uint64(part.Last))
		}
	}
	for _, p := range m.Ranges {
		add("", uint64(p.ID), uint64(p.Generation), uint64(p.Bounds.Last), p.Changed)
		for _, r := range p.Replicas {
			add("", uint64(r.ID))
		}
	}
	return Stamp{Version: m.Version, Digest: hash.Sum64()}
}
