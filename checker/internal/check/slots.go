package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// A content is one thing that a slot may hold. It expires between lo and hi, or never if hi is 0.
type content struct {
	value  int64 // Zero if the key is missing.
	lo, hi history.Time
}

func (c content) String() string {
	if c.hi == 0 {
		return fmt.Sprint(c.value)
	}
	return fmt.Sprintf("%d until %v..%v", c.value, c.lo, c.hi)
}

// after returns what a slot may hold after a step, given what it may have held before. It is empty if nothing explains the answer.
func after(before []content, s *history.Step) (all []content) {
	end := s.End
	if s.Outcome == history.Unknown {
		end = history.Never / 2
	}
	apply := func(c content) {
		found := c.value != 0
		if s.Told && s.Found != found || s.Outcome == history.Failed && !found || s.Outcome == history.OK && s.Op == "create" && found {
			return
		}
		dated := content{}
		if s.TTL > 0 {
			dated = content{0, s.Begin + s.TTL - history.DateError, end + s.TTL + history.DateError}
		}
		switch {
		case s.Op == "get":
			if found && s.Expires >= 0 && (s.Expires < c.lo || s.Expires > c.hi) {
				return
			}
		case s.Op == "delete":
			c = content{}
		case s.Op == "put" && s.Keep:
			c.value = s.Value
		case s.Op == "put" || s.Op == "create" && !found:
			c = content{s.Value, dated.lo, dated.hi}
		case s.Op == "add" && s.TTL == 0:
			c.value++
		case s.Op == "add":
			c = content{c.value + 1, dated.lo, dated.hi}
		case s.Op == "expire" && found:
			c.lo, c.hi = dated.lo, dated.hi
		}
		if (s.Got == 0 || s.Got == c.value) && !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	for _, c := range before {
		if c.hi == 0 || s.Begin < c.hi {
			apply(c)
		}
		if c.hi != 0 && end > c.lo {
			apply(content{})
		}
	}
	return all
}

func union(a, b []content) []content {
	a = slices.Clone(a)
	for _, c := range b {
		if !slices.Contains(a, c) {
			a = append(a, c)
		}
	}
	return a
}

// A past is a slot's steps, and what it may have held before each of them and after the last.
type past struct {
	steps  []*history.Step
	before [][]content
	spoilt bool // A check has failed, or more than one write has an unknown outcome.
}

func (p *past) tail() string {
	var lines []string
	for _, s := range p.steps[max(0, len(p.steps)-5):] {
		lines = append(lines, "\n         "+s.String())
	}
	return strings.Join(lines, "")
}

// checkStandbyTTL looks at a read of a standby, which follows one of the home. A standby judges ttls at some moment that is
// no earlier than its watermark, nor than its stated lag before the read, and no later than the read.
func (c *checker) checkStandbyTTL(p *past, s *history.Step, wrongClocks bool) {
	slack, n := history.Millis(5), len(p.steps)-1
	if wrongClocks {
		slack = history.DateError
	}
	home := p.steps[n]
	if !s.Found {
		if home.Expires > 0 && !c.expect("standby-ttl", s.End > home.Expires-slack) {
			c.fail("standby-ttl", "%v is gone before its time, after%s", s, p.tail())
		}
		return
	}
	if s.Expires <= 0 {
		return
	}
	if !c.expect("standby-ttl", (wrongClocks || s.Expires > s.Watermark) && (s.Lag < 0 || s.Expires > s.Begin-s.Lag-slack)) {
		c.fail("standby-ttl", "%v had expired before its watermark, or before its lag", s)
	}
	// What it still shows is what the home has, or had until it expired.
	held := p.before[n+1]
	if !home.Found {
		held = p.before[n]
		if !c.expect("standby-ttl", s.Expires <= home.End+slack) {
			c.fail("standby-ttl", "%v had not expired when its home lacked it, after%s", s, p.tail())
		}
	}
	if s.From == "fading" && !c.expect("standby-ttl",
		slices.ContainsFunc(held, func(c content) bool { return c.value == s.Got && c.lo <= s.Expires && s.Expires <= c.hi })) {
		c.fail("standby-ttl", "%v, but it held one of %v, after%s", s, held, p.tail())
	}
}

func (c *checker) checkSlots(failovers []*failover) []past {
	pasts := make([]past, len(c.Slots))
	wrongClocks := slices.ContainsFunc(c.Notes, func(n history.Note) bool { return strings.Contains(n.Command, "dev clock") })
	for i := range pasts {
		pasts[i].before = [][]content{{{}}}
	}
	for i := range c.Steps {
		s, p := &c.Steps[i], &pasts[c.Steps[i].Slot]
		c.checkStepOutcome(s)
		if p.spoilt || s.Outcome == history.Refused || s.Outcome == history.Invalid || s.Outcome == history.Unknown && s.Op == "get" {
			continue
		}
		if s.Watermark > 0 || s.From == "fading" {
			c.checkStandbyTTL(p, s, wrongClocks)
		}
		if s.From != "fading" {
			c.takeStep(p, s, failovers)
		}
	}
	return pasts
}

func (c *checker) checkStepOutcome(s *history.Step) {
	if s.Oversize == "always" && !c.expect("limits", s.Outcome != history.OK) ||
		s.Oversize == "" && s.Size > 10000 && !c.expect("limits", s.Outcome != history.Invalid) {
		c.fail("limits", "%v", s)
	} else if s.Oversize == "" && !c.expect("invalid", s.Outcome != history.Invalid) {
		c.fail("invalid", "%v", s)
	}
	if s.From != "" && !c.expect("unreadable", s.Outcome == history.OK) {
		c.fail("unreadable", "%v", s)
	}
}

// takeStep demands that something which the slot may have held explains a step, and adds that to its past.
func (c *checker) takeStep(p *past, s *history.Step, failovers []*failover) {
	n := len(p.steps)
	open := slices.ContainsFunc(p.steps[max(0, n-3):], func(s *history.Step) bool { return s.Outcome == history.Unknown })
	if p.spoilt = open && s.From == ""; p.spoilt {
		return
	}
	p.rewind(s, failovers)
	next, rule := after(p.before[n], s), "keys"
	if s.From == "standby" {
		rule = "standby-copy"
	} else if s.Expires > 0 || slices.ContainsFunc(p.before[n], func(c content) bool { return c.hi != 0 && (s.Got == 0 || s.Got == c.value) }) {
		rule = "ttl"
	}
	if p.spoilt = !c.expect(rule, len(next) > 0); p.spoilt {
		c.fail(rule, "%v, but it held one of %v, after%s", s, p.before[n], p.tail())
		return
	}
	if s.Outcome == history.Unknown || open {
		next = union(next, p.before[n])
	}
	if wrote := s.Outcome == history.OK && (s.Op == "put" || s.Op == "create" || s.Op == "add"); wrote && s.Version != 0 && n > 0 {
		if last := p.steps[n-1]; last.Begin != s.Begin &&
			!c.expect("versions", s.Version > last.Version || last.Epoch != s.Epoch && len(failovers) > 0) {
			c.fail("versions", "%v after %v", s, last)
		}
	}
	p.steps, p.before = append(p.steps, s), append(p.before, next)
}

// rewind allows for failovers since the last step. Each takes the slot back to any moment since its cut-off.
func (p *past) rewind(s *history.Step, failovers []*failover) {
	n := len(p.steps)
	for _, f := range failovers {
		if n == 0 || s.End < f.Begin || p.steps[n-1].Begin > f.End || s.Epoch != 0 && s.Epoch == p.steps[n-1].Epoch {
			continue
		}
		for j := n - 1; j >= 0 && p.steps[j].End > f.cutOff()-history.DateError &&
			(f.restored || f.withoutLog || !p.steps[j].Wait || p.steps[j].Outcome != history.OK); j-- {
			p.before[n] = union(p.before[n], p.before[j])
		}
	}
}
