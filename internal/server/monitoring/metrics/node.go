package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
)

var (
	replicas     = gauge("replicas", "Replicas on this node.")
	leaders      = gauge("leaders", "Ranges that this node leads.")
	waiting      = gauge("waiting_replicas", "Restarted replicas that wait for peers before they trust their disk.")
	stored       = gauge("stored_bytes", "Estimated size of this node's replicas.")
	silentPeers  = gauge("silent_peers", "Peers that this node cannot hear.")
	diskFree     = gauge("disk_free_bytes", "About how much more can be written before the disk counts as full.")
	diskFull     = gauge("disk_full", "1 if this node's disk is nearly full.")
	strain       = gauge("store_strain", "From 0 to 12, how near the store is to stalling. Each step halves the rate of writes.")
	clockOffset  = gauge("clock_offset_seconds", "How far the wall clock is ahead of the cell time. 0 within 100 ms.")
	sick         = gauge("sick", "1 if this node is too slow to lead, for this reason.", "reason")
	refused      = counter("overloaded_requests", "Requests refused for load.")
	elections    = counter("elections", "Elections won, other than by a hand-over.")
	repairBytes  = counter("repair_bytes", "Bytes sent to rebuild lost or lagging replicas.")
	balanceBytes = counter("balance_bytes", "Bytes sent to move replicas for any other reason.")
	expiry       = gauge("certificate_expiry_seconds", "How long the node's certificate has left.")

	requests = counter("requests", "Clients' attempts at a request, by how they ended.", "kind", "outcome")
	failures = counter("failed_requests", "Those attempts that were not answered, by the reason.", "code")
	duration = describe("request_duration_seconds", "From the arrival of an answered request to its answer.", "kind")

	iteration = describe("loop_iteration_seconds", "How long each iteration of the event loop took.")
	stage     = describe("write_stage_seconds", "How long each stage of a batch of writes took.", "stage")
)

var outcomes = [...]string{kv.Answered: "answered", kv.Invalid: "invalid", kv.Refused: "refused", kv.Unknown: "unknown"}

func (s Sources) collectNode(ctx context.Context, out scrape) {
	self, statusReport, err := s.Node(ctx)
	if err != nil {
		return
	}
	var led, mute, bytes float64
	for _, r := range statusReport.Replicas {
		led, mute, bytes = led+oneIf(r.Leader == self), mute+oneIf(len(r.WaitsFor) > 0), bytes+float64(r.Bytes)
	}
	out.add(replicas, float64(len(statusReport.Replicas)))
	out.add(leaders, led)
	out.add(waiting, mute)
	out.add(stored, bytes)
	out.add(silentPeers, float64(len(statusReport.Silent)))
	out.add(diskFull, oneIf(statusReport.DiskFull))
	if free := statusReport.Use.FreeBytes; free > 0 || statusReport.DiskFull { // Otherwise it has yet to be measured.
		out.add(diskFree, float64(free))
	}
	out.add(strain, float64(statusReport.Strain))
	out.add(clockOffset, statusReport.ClockOffset.Seconds())
	for _, reason := range cell.Sicknesses {
		out.add(sick, oneIf(statusReport.Sick == reason), string(reason))
	}
	out.add(refused, float64(statusReport.Counters.Refused))
	out.add(elections, float64(statusReport.Counters.Elections))
	out.add(repairBytes, float64(statusReport.Counters.RepairBytes))
	out.add(balanceBytes, float64(statusReport.Counters.BalanceBytes))
}

func (s Sources) collectCertificate(_ context.Context, out scrape) {
	if end := s.Expiry(); !end.IsZero() {
		out.add(expiry, end.Sub(s.Now()).Round(time.Second).Seconds())
	}
}

func (s Sources) collectTraffic(_ context.Context, out scrape) {
	byCode, givenUp := map[string]uint64{}, s.Traffic.GivenUp()
	for _, code := range codesOfForwarding {
		byCode[code] = 0
	}
	for _, kind := range stats.Kinds {
		totals := s.Traffic.Totals(kind)
		var byOutcome [len(outcomes)]uint64
		for code, n := range totals.Codes {
			code := kv.Code(code)
			if byOutcome[code.Outcome()] += n; code.Outcome() != kv.Answered {
				byCode[code.String()] += n
			}
		}
		for failure, n := range givenUp {
			if failure.Kind == kind {
				byCode[failure.Code] += n
				byOutcome[failure.Outcome] += n
			}
		}
		for outcome, n := range byOutcome {
			out.add(requests, float64(n), kind.String(), outcomes[outcome])
		}
		out <- histogramOf(duration, totals.Latency, totals.Time, kind.String())
	}
	for code, n := range byCode {
		out.add(failures, float64(n), code)
	}
}

// codesOfForwarding are shown from the start, because Prometheus sees no rise in a series that begins above zero.
var codesOfForwarding = []string{"unreachable", "timeout", "canceled", stats.ListenerOverloaded}

func (s Sources) collectIterations(_ context.Context, out scrape) {
	out <- histogramOf(iteration, s.Iterations.Histogram(), s.Iterations.Total())
	for i, name := range stats.StageNames {
		out <- histogramOf(stage, s.Stages[i].Histogram(), s.Stages[i].Total(), name)
	}
}

func histogramOf(desc *prometheus.Desc, counts stats.Histogram, sum time.Duration, labels ...string) prometheus.Metric {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range stats.Bounds {
		within += counts[i]
		buckets[bound.Seconds()] = within
	}
	return prometheus.MustNewConstHistogram(desc, counts.Count(), sum.Seconds(), buckets, labels...)
}
