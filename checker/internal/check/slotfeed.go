package check

import (
	"cmp"
	"slices"

	"github.com/cellstone/checker/internal/history"
)

// checkSlotFeed looks at puts, deletes and expiries.
func (c *checker) checkSlotFeed(v *view, failovers []*failover, known map[string]bool) {
	steps := make([][]*history.Step, len(c.Slots))
	for i, s := range c.Steps {
		steps[s.Slot] = append(steps[s.Slot], &c.Steps[i])
	}
	for id, slot := range c.Slots {
		key := c.SlotKey(id, slot)
		known[key] = true
		for _, ch := range slices.Concat(v.stands[key], v.withdrawn[key]) {
			explained := ch.Number >= 0 && slices.ContainsFunc(steps[id], func(s *history.Step) bool { return mayHaveMade(s, ch) })
			if !c.expect("feed-phantom", ch.Expired || explained) {
				c.fail("feed-phantom", "%q got %v, and no request on slot %d explains it", v.Name, ch, id)
			}
		}
		if c.checkFedExpiries(v, v.stands[key]); v.Error == "" {
			c.checkLastChange(v, v.stands[key], steps[id])
			c.checkFedSteps(v, v.stands[key], steps[id], failovers)
		}
	}
}

// during matches a change with a request by its version, which is its cell's time.
func during(s *history.Step, ch *history.Change) bool {
	at := history.Time(ch.Version)
	return at > s.Begin-history.DateError && (s.Outcome == history.Unknown || at < s.End+history.DateError)
}

func mayHaveMade(s *history.Step, ch *history.Change) bool {
	if s.Op == "get" || s.Outcome != history.OK && s.Outcome != history.Unknown || !during(s, ch) {
		return false
	}
	if ch.Deleted || s.Op == "delete" {
		return ch.Deleted && s.Op == "delete"
	}
	return s.Op == "add" || s.Op == "expire" || s.Value == ch.Number
}

// shows reports whether a change stands for a step that was acknowledged.
func shows(ch *history.Change, s *history.Step) bool {
	if s.Op == "delete" {
		return during(s, ch) && ch.Deleted && !ch.Expired
	}
	same := s.Op == "expire" && ch.Expires > 0 || (s.Version == 0 || s.Version == ch.Version) && ch.Number == cmp.Or(s.Got, s.Value)
	return ch.Scanned && history.Time(ch.Version) > s.Begin || during(s, ch) && !ch.Deleted && same
}

func (c *checker) checkFedExpiries(v *view, list []*history.Change) {
	for i := 1; i < len(list); i++ {
		was, ch := list[i-1], list[i]
		if ch.Expired && !c.expect("feed-phantom", was.Expires > 0 && was.Expires < history.Time(ch.Version)+history.DateError) {
			c.fail("feed-phantom", "%q got %v after %v, which expires at %v", v.Name, ch, was, was.Expires)
		}
		if was.Expires > 0 && was.Expires < history.Time(ch.Version)-history.DateError && !ch.Scanned && !c.expect("feed-gap", ch.Expired) {
			c.fail("feed-gap", "%q got %v, but not the expiry at %v of %v", v.Name, ch, was.Expires, was)
		}
	}
}

// checkLastChange holds a slot's last change to what its home has at the end.
func (c *checker) checkLastChange(v *view, list []*history.Change, steps []*history.Step) {
	last := &history.Change{Deleted: true}
	if len(list) > 0 {
		last = list[len(list)-1]
	}
	if last.Expires > 0 && !c.expect("feed-gap", last.Expires > v.End-60*history.Second) {
		c.late("feed-gap", last.Expires, v.End, "%q never got the expiry at %v of %v", v.Name, last.Expires, last)
	}
	open := slices.ContainsFunc(steps, func(s *history.Step) bool {
		return s.Outcome == history.Unknown && s.Op != "get" && s.End > c.End-5*history.Second
	})
	for _, s := range steps {
		if s.From != "home" || open || !v.owed(s) {
			continue
		}
		// A change of ttl alone has a later version than its key.
		dated := (last.Expires - s.Expires).Abs() < history.DateError
		same := s.Found && (!last.Deleted && last.Number == s.Got && last.Version >= s.Version && dated || last.Expired && s.Expires > 0) ||
			!s.Found && (last.Deleted || last.Expires > 0 && last.Expires < s.End+history.DateError)
		if !c.expect("feed-gap", same) {
			c.fail("feed-gap", "the last change that %q has is %v, but the home has %v", v.Name, last, s)
		}
	}
}

func (v *view) owed(s *history.Step) bool {
	return s.Outcome == history.OK && !(v.Scan && s.Begin < v.Began)
}

// checkFedSteps demands a change for each write. A transaction gives one for each key, and a failover may have dropped it.
func (c *checker) checkFedSteps(v *view, list []*history.Change, steps []*history.Step, failovers []*failover) {
	for i, s := range steps {
		alone := s.Protocol == history.Redis || (i == 0 || steps[i-1].Begin != s.Begin) && (i+1 == len(steps) || steps[i+1].Begin != s.Begin)
		unchanged := s.Op == "get" || s.Told && !s.Found || s.Op == "expire" && s.TTL == 0
		if !v.owed(s) || unchanged || !alone || mayDrop(failovers, s.Begin, s.End) {
			continue
		}
		rule := "feed-gap"
		piped := func(o *history.Step) bool { return s.Protocol == history.Redis && o.Begin == s.Begin && o.Op != "get" }
		if slices.ContainsFunc(steps[i+1:], piped) || s.Op == "delete" && slices.ContainsFunc(steps[:i], piped) {
			rule = "feed-pipeline"
		}
		if !c.expect(rule, slices.ContainsFunc(list, func(ch *history.Change) bool { return shows(ch, s) })) {
			c.fail(rule, "%q never got %v", v.Name, s)
		}
	}
}
