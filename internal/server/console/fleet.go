package console

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	chartSpan  = 5 * time.Minute
	maxChanges = 50
)

// A fleetView is a status, and what led up to it.
type fleetView struct {
	adminapi.Status
	Samples []sample `json:"samples"`
	Changes []change `json:"changes"`
	Self    string   `json:"self"` // The node whose view it is, as CELL/NODE.

	spans []adminapi.SpanStatus // They are too many to send.
}

// A sample is one point of each chart. Its times are those of the worst cell or
// stream, and left out if there is nothing to time or nobody can tell.
type sample struct {
	At       time.Time        `json:"at"`
	Requests *int             `json:"requests,omitempty"` // Nil if no cell reports its load.
	Refused  int              `json:"refused"`
	P50Ms    float64          `json:"p50,omitempty"`
	P99Ms    float64          `json:"p99,omitempty"`
	Lag      *adminapi.Millis `json:"lag,omitempty"`

	// LagAtLeast takes the place of Lag while that of some stream is unknown. It is the worst of the others, or zero.
	LagAtLeast *adminapi.Millis `json:"lag_at_least,omitempty"`
}

// A change is a difference between one status and the next.
type change struct {
	At   time.Time `json:"at"`
	Text string    `json:"text"`
	Bad  bool      `json:"bad,omitempty"`
}

// A watch remembers what the console has seen. It is lost with its node, and has
// gaps for the times when nobody looked.
type watch struct {
	view fleetView
	at   time.Time
}

func (c *console) viewFleet(ctx context.Context) (fleetView, error) {
	status, err := c.node.StatusWithSpans(ctx)
	if err != nil {
		return fleetView{}, err
	}
	view := c.watch.see(time.Now(), status)
	view.Self, view.spans, view.Spans = c.name, view.Spans, nil
	return view, nil
}

// see leaves the views that it has returned before as they were.
func (w *watch) see(now time.Time, status adminapi.Status) fleetView {
	samples := slices.DeleteFunc(slices.Clone(w.view.Samples), func(s sample) bool { return now.Sub(s.At) > chartSpan })
	changes := slices.Clone(w.view.Changes)
	if now.Sub(w.at) <= 2*fetchTimeout { // Otherwise there is no saying when they happened.
		changes = slices.Concat(changes, nodeChanges(now, w.view.Status, status), cellChanges(now, w.view.Status, status))
	}
	w.view, w.at = fleetView{Status: status, Samples: append(samples, sampleOf(now, status)), Changes: changes[max(len(changes)-maxChanges, 0):]}, now
	return w.view
}

func sampleOf(now time.Time, status adminapi.Status) sample {
	s, requests := sample{At: now}, 0
	for _, c := range status.Cells {
		if load := c.Load; load != nil {
			requests += load.AnsweredPerS
			s.Requests, s.Refused = &requests, s.Refused+load.RefusedPerS+load.FailedPerS
			s.P50Ms, s.P99Ms = max(s.P50Ms, load.P50Ms), max(s.P99Ms, load.P99Ms)
		}
	}
	var worst adminapi.Millis
	unknown := false
	for _, stream := range status.Streams {
		if stream.Lag == nil {
			unknown = true
		} else {
			worst = max(worst, *stream.Lag)
		}
	}
	if unknown {
		s.LagAtLeast = &worst
	} else if len(status.Streams) > 0 {
		s.Lag = &worst
	}
	return s
}

// nodeChanges has one line for all of a cell's nodes that went the same way.
func nodeChanges(now time.Time, before, after adminapi.Status) (changes []change) {
	was := map[string]adminapi.NodeState{}
	for _, n := range before.AllNodes() {
		was[n.FullName()] = n.State
	}
	type fate struct {
		cell  string
		state adminapi.NodeState
	}
	var fates []fate
	met := map[fate][]adminapi.NodeStatus{}
	for _, n := range after.AllNodes() {
		if f := (fate{n.Cell, n.State}); was[n.FullName()] != "" && was[n.FullName()] != n.State {
			if met[f] = append(met[f], n); len(met[f]) == 1 {
				fates = append(fates, f)
			}
		}
	}
	for _, f := range fates {
		changes = append(changes, change{now, fmt.Sprintf("%s became %s", describe(met[f]), f.state), f.state != adminapi.Live})
	}
	return changes
}

// describe names some nodes of one cell, as briefly as it can.
func describe(nodes []adminapi.NodeStatus) string {
	first := nodes[0]
	if len(nodes) == 1 {
		return first.Name
	}
	place := first.Cell
	if !slices.ContainsFunc(nodes, func(n adminapi.NodeStatus) bool { return n.Domain != first.Domain }) {
		place += "/" + first.Domain
	}
	return fmt.Sprintf("%d nodes of %s", len(nodes), place)
}

func cellChanges(now time.Time, before, after adminapi.Status) (changes []change) {
	for _, c := range after.Cells {
		i := slices.IndexFunc(before.Cells, func(was adminapi.CellStatus) bool { return was.Name == c.Name })
		if i < 0 {
			continue
		}
		was := before.Cells[i]
		note := func(changed, bad bool, what string) {
			if changed {
				changes = append(changes, change{now, c.Name + " " + what, bad})
			}
		}
		note(c.Duty != was.Duty && c.Duty != "", c.Duty == "failed", "is now "+c.Duty)
		note(refuses(c) && !refuses(was), true, "began to refuse load")
		note(!refuses(c) && refuses(was) && c.Load != nil, false, "stopped refusing load")
	}
	return changes
}

func refuses(c adminapi.CellStatus) bool { return c.Load != nil && c.Load.Refusing }
