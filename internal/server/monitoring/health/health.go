// Package health answers the probes of supervisors and load balancers.
//
// They carry no token, so the answers say only which checks hold, and however many
// probes come, the node is examined at most once a second.
package health

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	// LivePath fails only if a restart would help. ReadyPath fails while clients
	// are better sent to another node.
	LivePath  = "/livez"
	ReadyPath = "/readyz"

	freshFor = time.Second
	patience = 5 * time.Second // Longer than a pause that the cell rides out.
)

// Vitals are what a node finds when it looks at itself.
type Vitals struct {
	Joined       bool
	Stopping     bool
	OutOfTouch   bool // Its cell's controller has not answered it lately.
	Stuck        bool // It has joined, and gave no StatusReport in time.
	StatusReport cell.StatusReport
}

type check struct {
	name    string
	fails   func(Vitals) bool
	meaning string
}

var live = []check{
	{"loop", func(v Vitals) bool { return v.Stuck }, "the node's replicas do not answer"},
}

// A full disk is no check. Such a node still reads, deletes and passes calls on, and the disks of a cell fill together.
var ready = slices.Concat(live, []check{
	{"joined", func(v Vitals) bool { return !v.Joined }, "the node has not joined its cell"},
	{"staying", func(v Vitals) bool { return v.Stopping }, "the node is stopping"},
	{"disk", func(v Vitals) bool { return v.StatusReport.DiskHung && !v.StatusReport.SlowTogether }, "a write to the disk has not returned"},
	{"not_sick", isSickAlone, "the node is far slower than its peers, or lately was"},
	{"trusted", waitsForPeers, "a restarted replica waits for its peers"},
	{"leaders", knowsNoLeader, "the node can hear no leader"},
})

func waitsForPeers(v Vitals) bool {
	return slices.ContainsFunc(v.StatusReport.Replicas, func(r cell.ReplicaStatusReport) bool { return len(r.WaitsFor) > 0 })
}

// knowsNoLeader asks for one leader, not all: one lost range must not take a whole
// cell out of a load balancer. A leader counts only with a majority in earshot,
// because an idle one may not have noticed that it is alone. A node with no replicas goes by its cell's controller.
func knowsNoLeader(v Vitals) bool {
	if len(v.StatusReport.Replicas) == 0 {
		return v.OutOfTouch
	}
	hears := func(node cell.NodeID) bool { return node != 0 && !slices.Contains(v.StatusReport.Silent, node) }
	return !slices.ContainsFunc(v.StatusReport.Replicas, func(r cell.ReplicaStatusReport) bool {
		return hears(r.Leader) && r.Range.HasQuorum(hears)
	})
}

// Handle adds LivePath, ReadyPath and GRPCPath to mux. Examine must return when its context ends.
func Handle(mux *http.ServeMux, examine func(context.Context) Vitals) {
	p := &patient{examine: examine}
	for _, method := range []string{http.MethodGet, http.MethodOptions} { // GET covers HEAD. HAProxy asks with OPTIONS.
		mux.Handle(method+" "+LivePath, p.probe(live))
		mux.Handle(method+" "+ReadyPath, p.probe(ready))
	}
	mux.Handle(GRPCPath, p.grpcHandler())
}

type patient struct {
	examine func(context.Context) Vitals

	mu     sync.Mutex
	vitals Vitals
	at     time.Time
}

func (p *patient) latest() Vitals {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.at) >= freshFor {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		p.vitals = p.examine(ctx)
		p.at = time.Now()
	}
	return p.vitals
}

func (p *patient) probe(checks []check) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		vitals, excluded, status := p.latest(), r.URL.Query()["exclude"], http.StatusOK
		var lines strings.Builder
		for _, c := range checks {
			switch {
			case slices.Contains(excluded, c.name):
			case c.fails(vitals):
				status = http.StatusServiceUnavailable
				fmt.Fprintf(&lines, "%s failed: %s\n", c.name, c.meaning)
			default:
				fmt.Fprintf(&lines, "%s ok\n", c.name)
			}
		}
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Allow", "GET, HEAD, OPTIONS")
		w.WriteHeader(status)
		fmt.Fprint(w, lines.String())
	})
}

// isSickAlone leaves out a node whose peers' disks are as slow as its own. Otherwise a load balancer would have no node
// left, in a cell that serves.
func isSickAlone(v Vitals) bool {
	return v.StatusReport.Sick != "" && !(v.StatusReport.Sick == cell.SlowDisk && v.StatusReport.SlowTogether)
}
