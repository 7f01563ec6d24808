package drill

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/overload"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	mib = 1 << 20

	// memoryAllowance is how much a node's resident memory may grow in one scene. Excess load must be refused and not
	// queued, so the allowance is only for caches that fill meanwhile.
	memoryAllowance = 256 * mib
)

// A phase is a stretch of a scene, and what the cells' nodes used in it.
type phase struct {
	from, to time.Time
	cores    float64 // Busy, in all cells together.
	resident int     // The most bytes that any node held.
}

func (p phase) of(groups overload.Groups) *overload.Tally { return groups.Between(p.from, p.to) }

// observe lets time pass.
func (s *stage) observe(d time.Duration) phase {
	p, nodes := phase{from: time.Now()}, s.fleetNodes(s.cells()...)
	before := p.sample(nodes)
	for end := p.from.Add(d); time.Now().Before(end); p.sample(nodes) {
		s.hold(min(watchEvery, time.Until(end)))
	}
	p.to = time.Now()
	p.cores = (p.sample(nodes) - before).Seconds() / p.to.Sub(p.from).Seconds()
	return p
}

func (p *phase) sample(nodes []localfleet.Node) (cpu time.Duration) {
	for _, node := range nodes {
		usage := node.Process.Usage()
		cpu, p.resident = cpu+usage.CPU, max(p.resident, usage.Resident)
	}
	return cpu
}

// Traffic is what became of some shoppers' writes in one phase of a scene.
type Traffic struct {
	Scene    string `json:"scene"`
	Phase    string `json:"phase"`
	Shoppers string `json:"shoppers"` // The cell that was first home to their keys, or what else sets them apart.

	OfferedPerS float64 `json:"offered_per_s"`
	OKPerS      float64 `json:"ok_per_s"`
	RefusedPerS float64 `json:"refused_per_s"`
	UnknownPerS float64 `json:"unknown_per_s"`
	RetriesPerS float64 `json:"retries_per_s"` // By rude clients and blocking callers, of reads too.

	P99Ms        float64 `json:"p99_ms"` // Of the reads and writes that were answered.
	FailureP99Ms float64 `json:"failure_p99_ms"`
}

// tabulate reports a phase, with a row for each name that had shoppers.
func (s *stage) tabulate(name string, p phase) {
	for _, shoppers := range s.surge.Groups().Names() {
		if t := p.of(s.surge.Groups().Named(shoppers)); t.Offered > 0 {
			s.traffic = append(s.traffic, Traffic{
				s.round.scene.Name, name, shoppers,
				t.PerS(t.Offered), t.PerS(t.OK), t.PerS(t.Refused), t.PerS(t.Unknown), t.PerS(t.Retries), t.Answers.P99Ms(), t.Failures.P99Ms(),
			})
		}
	}
}

func (r *Report) writeTraffic(b *strings.Builder) {
	if r.Traffic == nil {
		return
	}
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSCENE (writes/s, ms)\tPHASE\tSHOPPERS\tOFFERED\tOK\tREFUSED\tUNKNOWN\tRETRIES\tP99\tP99 OF FAILURES")
	for _, t := range r.Traffic {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\n",
			t.Scene, t.Phase, t.Shoppers, t.OfferedPerS, t.OKPerS, t.RefusedPerS, t.UnknownPerS, t.RetriesPerS, t.P99Ms, t.FailureP99Ms)
	}
	table.Flush()
	b.WriteString("\n")
}

// measureGenerator says whether the load was really offered. If it was not, the
// scene's other figures prove nothing.
func (s *stage) measureGenerator(p phase, rate float64) {
	t := p.of(s.surge.Groups())
	onTime := min(t.PerS(t.Offered-t.Late-t.Dropped)/rate, 1)
	s.measureInAtLeast("% of the load that the generator sent on time", 100*onTime, 95)
}

// offered returns the crowd's whole rate, just now.
func (s *stage) offered() (rate float64) {
	for _, g := range s.surge.Groups() {
		rate += g.Rate()
	}
	return rate
}

// measureMemory compares the most that any node held after the load rose with the most that any held before.
func (s *stage) measureMemory(before phase, after ...phase) {
	most := slices.MaxFunc(after, func(a, b phase) int { return a.resident - b.resident })
	limit := float64(before.resident+memoryAllowance) / mib
	s.measureIn("MiB that the largest node held", float64(most.resident)/mib, &limit)
}

// measureLeases counts the times that a healthy home turned a rude client away for
// want of its write lease. A polite one would wait that out, and say nothing.
func (s *stage) measureLeases(p phase, homes ...string) {
	if s.Cells == 1 {
		return
	}
	s.measureIn("requests that found a healthy home without its lease", float64(p.of(s.shoppersOf(homes...)).NoLease), new(0.0))
}

// expectAnswers is the progress that any machine owes, however slow it is.
func (s *stage) expectAnswers(groups overload.Groups, from time.Time) {
	ctx, cancel := s.patiently()
	defer cancel()
	for _, g := range groups {
		for g.Rate() > 0 && (overload.Groups{g}).Between(from, time.Now()).Completed() == 0 {
			if s.hold(overload.Tick); ctx.Err() != nil {
				s.fail(history.NoProgress, "the shoppers of %s were not served in the scene %s", g.Name, s.round.scene.Name)
				return
			}
		}
	}
}

// measureEstimate sets what status says of the cells' capacity against what was measured.
func (s *stage) measureEstimate(status adminapi.Status, when string) {
	requests := 0
	for _, c := range status.Cells {
		if c.Load != nil {
			requests += c.Load.CapacityPerS
		}
	}
	s.measureIn("% of the capacity that status gave, "+when, 100*float64(requests)/(2*s.Capacity*float64(s.Cells)), nil)
}

// measureForecast sets what status says would be lost against what is being offered.
func (s *stage) measureForecast(target string, cells ...string) {
	status := s.await(func(adminapi.Status) string { return "" }) // A cell may be gone for good.
	if i := slices.IndexFunc(status.Headroom, func(f adminapi.Forecast) bool { return f.Lost == target }); i >= 0 {
		f := status.Headroom[i]
		s.say("  status says that the loss of %s would put %d requests/s on %d cells; room: %s %s", target, f.RequestsPerS, len(f.NewHomes), f.Room, f.Why)
		s.measureIn("% of its own shoppers' load that status said "+target+" had", 100*float64(f.RequestsPerS)/(2*s.Capacity*s.surge.peakScale*busiestShare*float64(len(cells))), nil)
	}
}
