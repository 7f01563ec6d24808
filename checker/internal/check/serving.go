package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// longestStall is far above the 300 ms and 2 s of P17, so that a busy machine raises no alarm.
const longestStall = 6 * history.Second

// A gaps finds the longest time without an answer in a window, for each of several things.
type gaps[K comparable] struct {
	begin   history.Time
	last    map[K]history.Time
	longest map[K][2]history.Time
}

func newGaps[K comparable](begin history.Time) *gaps[K] {
	return &gaps[K]{begin, map[K]history.Time{}, map[K][2]history.Time{}}
}

// answered must be called in order of time, and at the end of the window. It returns the longest gap so far.
func (g *gaps[K]) answered(k K, at history.Time) (from, to history.Time) {
	if from := max(g.begin, g.last[k]); at-from > g.longest[k][1]-g.longest[k][0] {
		g.longest[k] = [2]history.Time{from, at}
	}
	g.last[k] = at
	return g.longest[k][0], g.longest[k][1]
}

// checkServing holds the fleet to what a scene demands while a command such as `env SERVING=write:east-1,west-1 sleep 20` runs.
// The first field is one of these kinds, and the second is cells or "all". A third may list ranges by their bounds, as FIRST-LAST.
//
//	write        every ledger takes writes, but for those of the listed ranges
//	read         the same, but any answer from its home will do
//	ranges       each listed range answers for some ledger, where it is so slow that it may refuse load
//	gateways     every node's JSON, gRPC and Redis work
//	streams      writes that wait for the standby are answered
//	waits        nearly all of those are, if they have the time of `record -wait-for`
//	prompt       each of those is answered within a second; with the third field "failed-over", the other cells' ledgers count too
//	checkout     99% of the carts with deep stock are placed, in every 5 s
//	undisturbed  no node is called dead, nothing is repaired, and no task ends
//	carts        nearly all carts with deep stock are placed, and holds expire
//	paused       the standing order fences none of the cells, which only pause
//	behind       the same, for cells whose standbys are further behind than it allows
func (c *checker) checkServing(n history.Note) {
	kind, cells, _ := strings.Cut(strings.TrimPrefix(strings.Fields(n.Command)[1], "SERVING="), ":")
	cells, lost, _ := strings.Cut(cells, ":")
	named := func(cell string) bool { return cells == "all" || slices.Contains(strings.Split(cells, ","), cell) }
	switch kind {
	case "write", "read":
		c.checkLedgersServe(n, history.Kind(kind), named, strings.Split(lost, ","))
	case "ranges":
		c.checkRangesServe(n, strings.Split(lost, ","))
	case "gateways":
		c.checkGateways(n)
	case "streams":
		c.checkStreamsServe(n, named)
	case "waits":
		c.checkWaitsServe(n)
	case "prompt":
		c.checkPrompt(n, named, lost == "failed-over")
	case "checkout":
		c.checkCheckout(n, named)
	case "undisturbed":
		c.checkUndisturbed(n)
	case "carts":
		c.checkCartsServe(n, named)
	case "paused":
		c.checkUnfenced(n, "order-pause", named)
	case "behind":
		c.checkUnfenced(n, "order-limit", named)
	default:
		panic("a scene demands " + kind)
	}
}

// checkLedgersServe finds ledgers that went for long without a write, or with kind Read without any answer from their home.
func (c *checker) checkLedgersServe(n history.Note, kind history.Kind, named func(string) bool, lost []string) {
	home, codes, stalls := map[int]string{}, map[int]string{}, newGaps[int](n.Begin)
	for i := range c.Calls {
		call := &c.Calls[i]
		if call.Kind != kind && call.Kind != history.Write || call.End > n.End {
			continue
		}
		if call.Answered() && (call.End < n.Begin || home[call.Key] == "") {
			home[call.Key] = call.Cell
		}
		if call.End < n.Begin || call.Duplicate {
			continue
		}
		if call.Answered() {
			stalls.answered(call.Key, call.End)
		} else if call.Kind == kind && !call.Wait && call.Protocol == history.Go && call.Client < history.Roaming {
			codes[call.Key] = call.Code
		}
	}
	for key := range c.Ledgers {
		if !named(home[key]) || c.rangeOf(key, lost) != "" {
			continue
		}
		if from, to := stalls.answered(key, n.End); !c.expect("serves", to-from <= longestStall) {
			c.late("serves", from, to, "from %v, ledger %d of %s answered no %s for %.1fs (%s)",
				from, key, home[key], kind, (to - from).Seconds(), codes[key])
		}
	}
}

// rangeOf returns those of the bounds that hold a ledger, if any do.
func (c *checker) rangeOf(key int, ranges []string) string {
	position := fmt.Sprintf("%016x", client.Position(c.Tag(key)))
	for _, bounds := range ranges {
		if first, last, _ := strings.Cut(bounds, "-"); first <= position && position <= last {
			return bounds
		}
	}
	return ""
}

func (c *checker) checkRangesServe(n history.Note, ranges []string) {
	var of []string
	for key := range c.Ledgers {
		of = append(of, c.rangeOf(key, ranges))
	}
	stalls := newGaps[string](n.Begin)
	for i := range c.Calls {
		if call := &c.Calls[i]; (call.Kind == history.Write || call.Kind == history.Read) && call.Answered() && call.End > n.Begin &&
			call.End < n.End {
			stalls.answered(of[call.Key], call.End)
		}
	}
	for _, bounds := range ranges {
		if from, to := stalls.answered(bounds, n.End); slices.Contains(of, bounds) && !c.expect("serves", to-from <= longestStall) {
			c.late("serves", from, to, "from %v, the range %s answered nothing for %.1fs", from, bounds, (to - from).Seconds())
		}
	}
}

// checkGateways finds nodes at which over a twentieth of the calls failed. Hasty calls, and those that need the standby, do not count.
func (c *checker) checkGateways(n history.Note) {
	all, failed, codes := map[string]int{}, map[string]int{}, map[string]string{}
	for i := range c.Calls {
		call := &c.Calls[i]
		if call.Protocol == history.Go || call.Begin < n.Begin || call.End > n.End || call.Wait || call.Kind == history.Remote ||
			call.Limit < history.Second {
			continue
		}
		if all[call.Node]++; !call.Answered() && call.Code != "watched" && call.Code != "contended" {
			failed[call.Node], codes[call.Node] = failed[call.Node]+1, call.Code
		}
	}
	for _, node := range slices.Sorted(maps.Keys(all)) {
		if bad := failed[node]; !c.expect("gateways", bad < 8 || bad*20 <= all[node]) {
			c.late("gateways", n.Begin, n.End, "from %v to %v, %d of %d calls at %s failed (%s)", n.Begin, n.End, bad, all[node], node, codes[node])
		}
	}
}

// checkStreamsServe finds homes that went for long without answering any write that waited for its standby.
func (c *checker) checkStreamsServe(n history.Note, named func(string) bool) {
	homes, stalls := map[string]bool{}, newGaps[string](n.Begin)
	for i := range c.Calls {
		if call := &c.Calls[i]; call.Kind == history.Write && call.Outcome == history.OK && !call.Duplicate && call.End > n.Begin &&
			call.End < n.End {
			if homes[call.Cell] = true; call.Wait {
				stalls.answered(call.Cell, call.End)
			}
		}
	}
	for _, home := range slices.Sorted(maps.Keys(homes)) {
		if from, to := stalls.answered(home, n.End); named(home) && !c.expect("streams", to-from <= longestStall) {
			c.late("streams", from, to, "from %v, %s confirmed no write at its standby for %.1fs", from, home, (to - from).Seconds())
		}
	}
}

func (c *checker) checkUndisturbed(n history.Note) {
	var before int64
	for _, s := range c.Statuses {
		if s.End < n.Begin {
			before = max(before, s.Repaired)
		} else if s.End < n.End && !c.expect("not-dead", len(s.Dead) == 0 && s.Repaired <= before) {
			c.late("not-dead", n.Begin, s.End, "status at %v has the dead nodes %v, and %d bytes of repair", s.Begin, s.Dead, s.Repaired-before)
		}
	}
	for _, in := range c.Instances {
		if in.First < n.End && in.Last > n.Begin && !c.expect("not-dead", in.Done || in.Last > n.End) {
			c.late("not-dead", in.Last-12*history.Second, in.Last, "a task was ended: %+v", in)
		}
	}
}

// checkCalm finds ledgers whose calls all failed for 10 s, while every status from the third second to the eighth was settled.
func (c *checker) checkCalm() {
	last, failures := map[int]history.Time{}, map[int]int{}
	judge := func(key int, to history.Time) {
		for from := max(last[key], c.Begin); failures[key] >= 4 && from+10*history.Second < to; from += history.Second {
			calm := 0
			for _, s := range c.Statuses {
				if s.End > from+3*history.Second && s.Begin < from+8*history.Second {
					if calm++; !s.Settled || len(s.Problems) > 0 {
						calm = -1000
					}
				}
			}
			if calm >= 3 {
				c.late("false-calm", from, from+10*history.Second, "ledger %d got no answer from %v to %v, but status was settled and had no problem at %v", key, max(last[key], c.Begin), to, from+5*history.Second)
				break
			}
		}
		c.checked["false-calm"]++
		last[key], failures[key] = to, 0
	}
	for i := range c.Calls {
		switch call := &c.Calls[i]; {
		case call.Kind != history.Write && call.Kind != history.Read || call.End > c.End:
		case call.Answered():
			judge(call.Key, call.End)
		case call.Protocol == history.Go && call.Client < history.Roaming && !call.Wait:
			failures[call.Key]++
		}
	}
	for key := range c.Ledgers {
		judge(key, c.End)
	}
}

// checkCartsServe demands that each named cell's shoppers get nearly all their carts of deep items placed, and that its holds expire on time.
func (c *checker) checkCartsServe(n history.Note, named func(string) bool) {
	all, placed, codes := map[string]int{}, map[string][]history.Time{}, map[string]string{}
	for _, node := range c.Nodes {
		if node.Cell != "directory" && node.Cell != "" && named(node.Cell) {
			all[node.Cell] = 0
		}
	}
	for _, cart := range c.Carts {
		for _, call := range cart.Calls {
			if call.Begin < n.Begin || call.End > n.End || call.Closed {
				continue
			}
			due := max(call.Expires, n.Begin) + 5*history.Second
			if call.Op == "get" && call.Expires > 0 && named(cart.Cell()) && !c.expect("cart-expiry", call.State != "held" || call.Begin < due) {
				c.late("cart-expiry", due-5*history.Second, call.End, "%v, though it expired at %v", call, call.Expires)
			}
			if cart.Deep && call.Op == "place" && named(cart.From) {
				if all[cart.From]++; call.Outcome == history.OK {
					placed[cart.From] = append(placed[cart.From], call.End)
				} else {
					codes[cart.From] = call.Code
				}
			}
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(all)) {
		stalls := newGaps[string](n.Begin)
		for _, at := range slices.Sorted(slices.Values(placed[cell])) {
			stalls.answered(cell, at)
		}
		from, to := stalls.answered(cell, n.End)
		if failed := all[cell] - len(placed[cell]); !c.expect("cart-serves", to-from <= longestStall && failed*20 <= all[cell]) {
			c.late("cart-serves", n.Begin, n.End, "from %v to %v, %d of %d deep carts in %s failed (%s), and the longest gap was %.1fs",
				n.Begin, n.End, failed, all[cell], cell, codes[cell], (to - from).Seconds())
		}
	}
}
