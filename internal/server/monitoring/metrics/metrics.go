// Package metrics shows a node, and its fleet, to Prometheus. Everything is read
// when it is asked for.
package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// Path serves both of the others. Each scrape of the fleet asks every cell, so
	// a large fleet scrapes FleetPath on a few nodes, and NodePath on all.
	Path      = "/metrics"
	NodePath  = "/metrics/node"
	FleetPath = "/metrics/fleet"

	scrapeTimeout = 8 * time.Second // Prometheus waits for ten.
	maxScrapes    = 8               // At once, for each path; more are refused.
)

// Sources are where the numbers come from.
type Sources struct {
	// Node returns this node's ID and a status report of its replicas.
	Node    func(context.Context) (cell.NodeID, cell.StatusReport, error)
	Traffic *stats.Meter
	Fleet   Fleet

	// Iterations times the event loop that runs the node's replicas.
	Iterations *stats.Timer
	Stages     *stats.Stages

	// Expiry returns when the node's certificate runs out, or the zero time if it has none.
	Expiry func() time.Time

	// Now returns the cell time.
	Now func() time.Time
}

// A Fleet is what an adminapi.Client knows.
type Fleet interface {
	Status(context.Context) (adminapi.Status, error)
	Jobs(context.Context) (adminapi.JobList, error)
	Loans(context.Context) ([]adminapi.Loan, error)
}

// Handle adds the three paths to mux. The caller checks the token.
func Handle(mux *http.ServeMux, from Sources) {
	node, fleet := prometheus.NewRegistry(), prometheus.NewRegistry()
	node.MustRegister(
		collectors.NewGoCollector(), collectors.NewBuildInfoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector(from.collectNode), collector(from.collectTraffic), collector(from.collectCertificate),
		collector(from.collectIterations),
	)
	fleet.MustRegister(collector(from.collectStatus), collector(from.collectJobs), collector(from.collectLoans))
	opts := promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, ErrorHandling: promhttp.ContinueOnError}
	mux.Handle("GET "+NodePath, promhttp.HandlerFor(node, opts))
	mux.Handle("GET "+FleetPath, promhttp.HandlerFor(fleet, opts))
	mux.Handle("GET "+Path, promhttp.HandlerFor(prometheus.Gatherers{node, fleet}, opts))
}

// A collector declares nothing in advance, which spares a scrape at start-up.
type collector func(context.Context, scrape)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	c(ctx, samples)
}

// A scrape takes samples.
type scrape chan<- prometheus.Metric

// add leaves out a sample whose labels are not text.
func (s scrape) add(m metric, value float64, labels ...string) {
	if sample, err := prometheus.NewConstMetric(m.desc, m.kind, value, labels...); err == nil {
		s <- sample
	}
}

type metric struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("cellstone_"+name, help, labels, nil)
}

func gauge(name, help string, labels ...string) metric {
	return metric{describe(name, help, labels...), prometheus.GaugeValue}
}

func counter(name, help string, labels ...string) metric {
	return metric{describe(name+"_total", help, labels...), prometheus.CounterValue}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
