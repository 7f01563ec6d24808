package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A shard that restarts while its standby is dead cannot ask the standby whether its disks are old. A leader of the directory
// that heard its reports can prove that they are, but never that they are not, since the last writes may be in no report. It
// keeps the reports only in memory, because a restore would bring stored ones back.
// See journal/4341-a-restarted-shard-never-opens-by-itself.md.

// shardWrites has the latest LastWrite that each shard's home has reported.
type shardWrites map[fleet.SpanID]shardWrite

type shardWrite struct {
	clock kv.Timestamp
	epoch fleet.Epoch
}

func (w shardWrites) observe(m *fleet.Map, r fleet.Report) {
	for _, reported := range r.Spans {
		if reported.LastWrite == 0 {
			continue
		}
		i := slices.IndexFunc(m.Spans, func(s fleet.Span) bool { return s.ID == reported.Span })
		if i < 0 || m.Spans[i].Revision != reported.Revision || m.Spans[i].Home.Cell != r.Cell {
			continue
		}
		w[reported.Span] = shardWrite{max(w.of(m.Spans[i]), reported.LastWrite), m.Spans[i].Epoch}
	}
}

func (w shardWrites) of(s fleet.Span) kv.Timestamp {
	if known := w[s.ID]; known.epoch == s.Epoch {
		return known.clock
	}
	return 0
}

// shardMayBeIntact reports whether a span is a shard whose cold home is not known to have lost a write. Once adopted, it waits
// for the standby and the keepers that it went without, or for an operator. Any other shard then needs a repair.
func (d *draft) shardMayBeIntact(s fleet.Span) bool {
	reported, onDisk := d.written.of(s), d.account(s, s.Home.Cell).LastWrite
	lacksReported := onDisk != 0 && onDisk < reported
	return d.tableOf(s).Shards > 0 && !d.cells[s.Home.Cell].showsOldDisks() && !lacksReported
}

func unreadLogs(s fleet.Span) (names fleet.UnreadLogs) {
	for i, log := range s.Keepers() {
		names[i] = log.Table
	}
	return names
}
