package sharedtable

import (
	"math"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Purge is the latest removal of a dropped table's keys from a group. A group has one at a time.
type Purge struct {
	Number  uint32 `json:"number"` // It counts the group's purges.
	Table   string `json:"table"`
	Pending bool   `json:"pending,omitempty"` // Some range may still have keys of the table.
}

// Refuses reports whether a range must refuse a command, because that may be for a table which has been dropped. The node
// that resolved the table's name may have a map of any age. A write that it let through would turn up in the next table of that name.
func (p *Purge) Refuses(cmd *kv.Command) bool {
	if p.Number == 0 || cmd.SharedTable == "" {
		return false
	}
	return cmd.PurgesKnown+1 < p.Number || cmd.SharedTable == p.Table && (p.Pending || cmd.PurgesKnown < p.Number)
}

// AppendPurge appends the encoding of p.
func AppendPurge(b []byte, p Purge) []byte {
	return codec.AppendBool(codec.AppendBytes(codec.AppendUint(b, p.Number), p.Table), p.Pending)
}

// ReadPurge decodes a Purge.
func ReadPurge(r *codec.Reader) Purge {
	return Purge{Number: uint32(r.UintUpTo(math.MaxUint32)), Table: string(r.Bytes()), Pending: r.Bool()}
}
