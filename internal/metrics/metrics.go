// Package metrics shows a node, and the streams of its fleet, to Prometheus.
// Everything is read when it is asked for, so serving requests pays nothing.
package metrics

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/cell"
)

const (
	// Path serves everything. Each scrape asks the directory, so a large fleet
	// scrapes it on a few nodes, and NodePath on all.
	Path     = "/metrics"
	NodePath = "/metrics/node"

	scrapeTimeout = 5 * time.Second
	maxScrapes    = 8 // At once, for each path; more are refused.
)

// Sources are where the numbers come from.
type Sources struct {
	// Node returns this node's ID and a survey of its replicas.
	Node func(context.Context) (cell.NodeID, cell.Survey, error)

	// Streams returns every stream in the fleet.
	Streams func(context.Context) []admin.StreamStatus
}

// Handle adds Path and NodePath to mux. The caller checks the token.
func Handle(mux *http.ServeMux, from Sources) {
	node, fleet := prometheus.NewRegistry(), prometheus.NewRegistry()
	node.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector(from.collectNode))
	fleet.MustRegister(collector(from.collectStreams))
	opts := promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, ErrorHandling: promhttp.ContinueOnError}
	mux.Handle("GET "+NodePath, promhttp.HandlerFor(node, opts))
	mux.Handle("GET "+Path, promhttp.HandlerFor(prometheus.Gatherers{node, fleet}, opts))
}

// An emit adds one sample.
type emit func(m metric, value float64, labels ...string)

// A collector declares nothing in advance, which spares a scrape at start-up.
type collector func(context.Context, emit)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	c(ctx, func(m metric, value float64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(m.desc, m.kind, value, labels...)
	})
}

type metric struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
}

func gauge(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("cellstone_"+name, help, labels, nil), prometheus.GaugeValue}
}

func counter(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("cellstone_"+name+"_total", help, labels, nil), prometheus.CounterValue}
}

var (
	replicas     = gauge("replicas", "Replicas on this node.")
	leaders      = gauge("leaders", "Ranges that this node leads.")
	waiting      = gauge("waiting_replicas", "Restarted replicas that wait for peers before they trust their disk.")
	stored       = gauge("stored_bytes", "Estimated size of this node's replicas.")
	silentPeers  = gauge("silent_peers", "Peers that this node cannot hear.")
	diskFull     = gauge("disk_full", "1 if this node's disk is nearly full.")
	strain       = gauge("store_strain", "From 0 to 12, how near the store is to stalling. Each step halves the rate of writes.")
	refused      = counter("overloaded_requests", "Requests refused for load.")
	elections    = counter("elections", "Elections won, other than by a hand-over.")
	repairBytes  = counter("repair_bytes", "Bytes sent to rebuild lost or lagging replicas.")
	balanceBytes = counter("balance_bytes", "Bytes sent to move replicas for any other reason.")

	lag         = gauge("stream_lag_seconds", "A bound on how far the standby is behind; +Inf if unknown.", "home", "standby")
	loss        = gauge("stream_possible_loss_seconds", "How long a run of writes a failover could drop; +Inf if unknown.", "home", "standby")
	broken      = gauge("stream_broken", "1 if the standby must be seeded again.", "home", "standby")
	streamBytes = counter("stream_received_bytes", "Compressed bytes that the standby has received.", "home", "standby")
)

func (s Sources) collectNode(ctx context.Context, emit emit) {
	self, survey, err := s.Node(ctx)
	if err != nil {
		return
	}
	var led, mute, bytes float64
	for _, r := range survey.Replicas {
		led, mute, bytes = led+oneIf(r.Leader == self), mute+oneIf(len(r.WaitsFor) > 0), bytes+float64(r.Bytes)
	}
	emit(replicas, float64(len(survey.Replicas)))
	emit(leaders, led)
	emit(waiting, mute)
	emit(stored, bytes)
	emit(silentPeers, float64(len(survey.Silent)))
	emit(diskFull, oneIf(survey.DiskFull))
	emit(strain, float64(survey.Strain))
	emit(refused, float64(survey.Counters.Refused))
	emit(elections, float64(survey.Counters.Elections))
	emit(repairBytes, float64(survey.Counters.RepairBytes))
	emit(balanceBytes, float64(survey.Counters.BalanceBytes))
}

func (s Sources) collectStreams(ctx context.Context, emit emit) {
	for _, stream := range s.Streams(ctx) {
		emit(lag, seconds(stream.Lag), stream.Home, stream.Standby)
		emit(loss, seconds(stream.Loss), stream.Home, stream.Standby)
		if stream.State != admin.StreamUnknown {
			emit(broken, oneIf(stream.State == admin.StreamBroken), stream.Home, stream.Standby)
			emit(streamBytes, float64(stream.Bytes), stream.Home, stream.Standby)
		}
	}
}

// seconds makes an unknown bound infinite, so that every alert on it fires.
func seconds(m *admin.Millis) float64 {
	if m == nil {
		return math.Inf(1)
	}
	return m.Duration().Seconds()
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
