package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

// A benchCase is one question about performance. This file has what each case
// runs, and goals.go what it must show.
type benchCase struct {
	name, about string
	peers       []string
	take        func(*turn) error
	judge       func(s *sheet, system string)
}

var allCases = []*benchCase{
	{"top", "the highest rate, and writes per core", []string{"etcd", "redis"}, (*turn).top, judgeTop},
	{"soak", "20 million keys, then 10 minutes at 70% of the top rate", nil, (*turn).soak, judgeSoak},
	{"big", "data 10 times the memory, at 40% of the top rate; a restart", nil, (*turn).big, judgeBig},
	{"hot", "one item takes every decrement, sells out, and loses its leader", nil, (*turn).hot, judgeHot},
	{"clients", "2,000 clients, each with one request at a time", []string{"etcd"}, (*turn).clients, judgeClients},
	{"idle", "one client, beside a round trip and a sync", nil, (*turn).idle, judgeIdle},
	{"scale", "30 nodes against 3, saturated", nil, (*turn).scale, judgeScale},
	{"streams", "CPU for each write, with streams on and off", nil, (*turn).streams, judgeStreams},
	{"sweep", "latency against load", []string{"etcd", "redis"}, (*turn).sweep, nil},
	{"failover", "a leader killed, and paused, at two thirds of the top rate", []string{"etcd"}, (*turn).failover, judgeStalls},
}

func describeCases() (text string) {
	for _, bc := range allCases {
		text += fmt.Sprintf("\n  %-9s%s", bc.name, bc.about)
	}
	return text + "\n"
}

func chooseCases(names []string) (chosen []*benchCase, err error) {
	for _, name := range names {
		if name == "all" {
			return allCases, nil
		}
		i := slices.IndexFunc(allCases, func(bc *benchCase) bool { return bc.name == name })
		if i < 0 {
			return nil, fmt.Errorf("%w: there is no case %q; there are all, and%s", checkout.ErrBadConfig, name, describeCases())
		}
		chosen = append(chosen, allCases[i])
	}
	return chosen, nil
}

// The labels of trials that goals look for.
const (
	topLabel  = "top" // A search that another case needed first.
	evenLabel = "even"
	offLabel  = "off"
	onLabel   = "on"
)

// unlessGiven sets what a case usually wants, unless its flag was given.
func unlessGiven[T any](t *turn, flag string, setting *T, usual T) {
	if !t.flags.Changed(flag) {
		*setting = usual
	}
}

// plan returns a trial at --rate, if that was given.
func (t *turn) plan(label string, usual time.Duration) trial {
	tr := trial{Config: t.workload, label: label, nodes: t.nodes}
	tr.Rate = cmp.Or(t.rate, tr.Rate)
	unlessGiven(t, "duration", &tr.Duration, usual)
	return tr
}

// knownTop returns the highest rate that was given, or else the latest found, or zero.
func (t *turn) knownTop() (rate float64) {
	names := []string{t.system.name, cmp.Or(t.system.ratesFrom, t.system.name)}
	for _, page := range t.sheets {
		for _, m := range page.Runs {
			isTop := page.Case == "top" || m.Trial == topLabel
			if slices.Contains(names, m.System) && m.Searched && m.Held && isTop {
				rate = m.WritesPerS
			}
		}
	}
	if t.system.kind == "cellstone" {
		rate = cmp.Or(t.topRates[""], rate)
	}
	return cmp.Or(t.topRates[names[0]], t.topRates[names[1]], rate)
}

// shareOfTop returns --rate, or else a share of the highest rate, for which it
// searches if it must. The share is rounded up, so that a run which keeps pace reaches it.
func (t *turn) shareOfTop(share float64) (float64, error) {
	if t.rate > 0 {
		return t.rate, nil
	}
	if t.knownTop() == 0 {
		tr := t.plan(topLabel, time.Minute)
		tr.FindMax, tr.Duration, tr.Preload = true, min(tr.Duration, time.Minute), 0
		if _, err := t.try(tr); err != nil || t.knownTop() == 0 {
			return 0, cmp.Or(err, errors.New("no rate was held"))
		}
	}
	return math.Ceil(t.knownTop() * share * 1.01), nil
}

func (t *turn) tryEach(trials ...trial) error {
	for _, tr := range trials {
		if _, err := t.try(tr); err != nil {
			return err
		}
	}
	return nil
}

func (t *turn) top() error {
	if t.system.ratesFrom != "" {
		return t.tryFaults(t.faults)
	}
	tr := t.plan("", time.Minute)
	tr.FindMax = t.rate == 0 && tr.Clients == 0 && tr.Ramp == 0
	if m, err := t.try(tr); err != nil || tr.FindMax && !m.Held {
		return err
	}
	return t.tryFaults(t.faults)
}

func (t *turn) failover() error { return t.tryFaults([]string{"kill", "pause"}) }

func (t *turn) tryFaults(faults []string) (err error) {
	for i := 0; i < len(faults) && t.system.failsOver && err == nil; i++ {
		tr := trial{Config: t.workload, fault: fault(faults[i]), nodes: t.nodes}
		tr.Duration, tr.Run = faultRunTime, "fault"
		if tr.Rate, err = t.shareOfTop(2.0 / 3); err == nil {
			_, err = t.try(tr)
		}
	}
	return err
}

func (t *turn) soak() error {
	tr := t.plan("", 10*time.Minute)
	unlessGiven(t, "preload", &tr.Preload, 20_000_000)
	unlessGiven(t, "preload-size", &tr.PreloadSize, 100)
	return t.tryLoaded(tr, 0.7)
}

// orderKeySize is that of a run whose name was drawn at random.
const orderKeySize = 49

func (t *turn) big() error {
	tr := t.plan("", time.Minute)
	tr.memory, tr.restart = t.memory, true
	unlessGiven(t, "preload", &tr.Preload, 1+max(10*int64(t.memory), 10e9)/int64(tr.PreloadSize+orderKeySize))
	return t.tryLoaded(tr, 0.4)
}

// tryLoaded runs a trial with preloaded orders, at a share of the top rate.
func (t *turn) tryLoaded(tr trial, share float64) (err error) {
	if tr.Rate, err = t.shareOfTop(share); err != nil {
		return err
	}
	preloaded := float64(tr.Preload) * float64(tr.PreloadSize+orderKeySize)
	placed := tr.Rate * tr.Duration.Seconds() / 4 * float64(tr.OrderSize+orderKeySize)
	if disk := new(unix.Statfs_t); unix.Statfs(t.scratch, disk) == nil {
		progress("three copies of the orders alone take %.1f GB, and %.1f GB are free", 3*(preloaded+placed)/1e9, float64(disk.Bavail)*float64(disk.Bsize)/1e9)
	}
	tr.watch = true
	m, err := t.try(tr)
	if m != nil {
		m.Preloaded, m.PreloadedGB = tr.Preload, preloaded/1e9
	}
	return err
}

// hot kills the leader while there is still stock, so that a decrement which is
// lost or doubled shows in the books.
func (t *turn) hot() error {
	tr := t.plan("", 30*time.Second)
	tr.Hot, tr.FindMax, tr.Run = true, t.rate == 0, "hot"
	m, err := t.try(tr)
	if err != nil || tr.FindMax && !m.Held {
		return err
	}
	if tr.FindMax {
		tr.Rate = math.Ceil(max(m.OfferedPerS*2/3, min(m.OfferedPerS, hotGoal*1.01)))
	}
	tr.label, tr.fault, tr.FindMax, tr.Duration = "killed", "kill", false, 2*faultRunTime
	return t.tryEach(tr)
}

// clients runs without hot items too. Those make etcd's clients collide, and the
// comparison should not rest on that alone.
func (t *turn) clients() error {
	skewed := t.plan("", 30*time.Second)
	unlessGiven(t, "clients", &skewed.Clients, 2000)
	even := skewed
	even.label, even.Uniform = evenLabel, true
	return t.tryEach(skewed, even)
}

// idle loads few items, so that no compaction is left to do.
func (t *turn) idle() error {
	tr := t.plan("", 10*time.Second)
	tr.Clients = 1
	unlessGiven(t, "items", &tr.Items, 1000)
	floor, err := rig.MeasureFloor(t.ctx, rig.Site{Dir: t.scratch, Cores: t.servers})
	if err != nil {
		return err
	}
	m, err := t.try(tr)
	if m != nil {
		m.Floor = &floor
	}
	return err
}

// scale saturates with a closed loop, since an open one would measure how much
// is lost to refusing. What depth is best depends on the nodes, so it tries two.
func (t *turn) scale() error {
	depths := []int{256, 2048}
	if t.flags.Changed("depth") || t.rate > 0 {
		depths = []int{t.workload.Depth}
	}
	var trials []trial
	for _, depth := range depths {
		for _, nodes := range []int{3, 30} {
			tr := t.plan(fmt.Sprintf("%d nodes", nodes), 20*time.Second)
			if tr.nodes = nodes; t.rate == 0 {
				tr.Clients, tr.Depth, tr.label = cmp.Or(tr.Clients, 8), depth, fmt.Sprintf("%s, depth %d", tr.label, depth)
			}
			trials = append(trials, tr)
		}
	}
	return t.tryEach(trials...)
}

// streams has the same two cells both times. Only the table differs.
func (t *turn) streams() (err error) {
	off := t.plan(offLabel, 30*time.Second)
	if off.Rate, err = t.shareOfTop(0.25); err != nil {
		return err
	}
	off.watch = true
	on := off
	on.label, on.copying, off.copying = onLabel, streamsOn, streamsOff
	return t.tryEach(off, on)
}

func (t *turn) sweep() error {
	tr := t.plan("", 5*time.Second)
	unlessGiven(t, "start-rate", &tr.Rate, cmp.Or(t.rate, 2500))
	unlessGiven(t, "ramp", &tr.Ramp, 1.4)
	unlessGiven(t, "p99-limit", &tr.P99Limit, 200*time.Millisecond)
	return t.tryEach(tr)
}
