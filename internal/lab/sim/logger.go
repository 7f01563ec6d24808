package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// logger returns a logger that writes in the trace.
func (p *process) logger() *slog.Logger { return slog.New(traceHandler{machine: p.machine}) }

type traceHandler struct {
	machine *machine
	attrs   []slog.Attr
}

func (h traceHandler) Enabled(_ context.Context, level slog.Level) bool {
	return h.machine.site.trace != nil || level >= slog.LevelError
}

func (h traceHandler) WithGroup(string) slog.Handler { return h }

func (h traceHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return traceHandler{h.machine, slices.Concat(h.attrs, attrs)}
}

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	text := record.Message
	add := func(attr slog.Attr) bool {
		text += fmt.Sprint(" ", attr)
		return true
	}
	slices.Values(h.attrs)(add)
	record.Attrs(add)
	h.machine.site.tracef(h.machine, "logs: %s", text)
	// A backfill would repair a standby that was given up for no reason, so no later check would notice.
	falseAlarm := record.Message == stream.LostData && !h.machine.site.globe.excusesLoss(record)
	if record.Message == replica.StaleExpiryIndex || record.Message == directory.BrokenRule || falseAlarm {
		h.machine.site.failf("%v logged: %s", h.machine, text)
	}
	return nil
}

// excusesLoss reports whether the run has given a stream cause for the loss that it logs.
func (g *globe) excusesLoss(record slog.Record) bool {
	for attr := range record.Attrs {
		if lost, ok := attr.Value.Any().(keyspace.Bounds); ok && slices.ContainsFunc(g.overruled, lost.Overlaps) {
			return true
		}
	}
	return g.cellWentBack
}
