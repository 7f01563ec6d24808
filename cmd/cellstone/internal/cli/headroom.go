package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func writeHeadroom(w io.Writer, status adminapi.Status) {
	if cells := slices.DeleteFunc(slices.Clone(status.Cells), func(c adminapi.CellStatus) bool { return c.Load == nil }); len(cells) > 0 {
		fmt.Fprintln(w)
		columns(w, "CELL REQUESTS/S BUSY CAPACITY DISK-FREE", cells, func(c adminapi.CellStatus) []any {
			return []any{c.Name, c.Load.RequestsPerS, fmt.Sprintf("%.0f%%", 100*c.Load.Busy), capacity(c.Load), size(c.Load.FreeBytes)}
		})
	}
	if len(status.Headroom) > 0 {
		fmt.Fprintln(w)
		columns(w, "IF-LOST REQUESTS/S LANDS-ON ROOM", status.Headroom, func(f adminapi.Forecast) []any {
			return []any{f.Lost, lostLoad(f), newHomes(f), room(f)}
		})
	}
}

func capacity(load *adminapi.Load) string {
	switch {
	case load.Refusing:
		return "refusing some now"
	case load.Reached:
		return fmt.Sprint("about ", load.CapacityPerS)
	case load.CapacityPerS == 0:
		return "not yet seen"
	}
	return fmt.Sprint(load.CapacityPerS, " or more")
}

func lostLoad(f adminapi.Forecast) string {
	if f.Inferred {
		return fmt.Sprint(f.RequestsPerS, " (inferred)")
	}
	return fmt.Sprint(f.RequestsPerS)
}

func newHomes(f adminapi.Forecast) string {
	const mostNamed = 4
	var names []string
	for _, h := range f.NewHomes {
		names = append(names, fmt.Sprintf("%s +%d", h.Cell, h.Adopts))
	}
	if len(names) == 0 || len(names) > mostNamed {
		return count(len(names), "cell")
	}
	return strings.Join(names, ", ")
}

func room(f adminapi.Forecast) string {
	if f.Why == "" {
		return string(f.Room)
	}
	return fmt.Sprintf("%s: %s", f.Room, f.Why)
}

// forecast returns nil if there is none to be had. It is only advice.
func (a *app) forecast(ctx context.Context, cell string) (found *adminapi.Forecast) {
	_ = a.ask(ctx, func(ctx context.Context, node contact) error {
		status, err := node.fleetStatus(ctx)
		if i := slices.IndexFunc(status.Headroom, func(f adminapi.Forecast) bool { return f.Lost == cell && !f.Region }); i >= 0 {
			found = &status.Headroom[i]
		}
		return err
	})
	return found
}

func writeForecast(w io.Writer, f adminapi.Forecast) {
	fmt.Fprintf(w, "\nIts load is %s requests/s. Room for it: %s.\n", lostLoad(f), room(f))
	columns(w, "NEW-HOME SPANS OWN ADOPTS CAPACITY ROOM", f.NewHomes, func(h adminapi.NewHome) []any {
		return []any{h.Cell, h.Spans, h.Own, h.Adopts, h.Capacity, h.Room}
	})
	fmt.Fprintf(w, "New standbys need %s of disk, and %s is free.\n", size(f.Bytes), size(f.FreeBytes))
	for _, pool := range slices.Sorted(maps.Keys(f.Pools)) {
		if p := f.Pools[pool]; p.Used.CPU > 0 {
			fmt.Fprintf(w, "Its %s tasks need %v CPU and %v, and %v and %v are free.\n", pool, p.Used.CPU, p.Used.Memory, p.Free.CPU, p.Free.Memory)
		}
	}
}
