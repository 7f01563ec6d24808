package redis

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// A plan is what a command, or a transaction, asks of the store.
type plan struct {
	steps []step
	join  func([]resp.Reply) resp.Reply // Of the steps' replies. If nil, the first is the answer.

	divisible bool   // Its steps may be in many units.
	multi     bool   // It is a transaction, where one step's error does not stop the rest.
	watches   []mark // Keys that must not have changed.
	requestID string // The client's own, for a take.
}

func planOf(steps ...step) plan { return plan{steps: steps} }

// always plans a reply that needs no key.
func always(reply resp.Reply) plan {
	return plan{join: func([]resp.Reply) resp.Reply { return reply }}
}

func (p *plan) answer(replies []resp.Reply) resp.Reply {
	if p.join == nil {
		return replies[0]
	}
	return p.join(replies)
}

func (p *plan) has(is func(stepKind) bool) bool {
	return slices.ContainsFunc(p.steps, func(s step) bool { return is(s.kind) })
}

func (p *plan) writes() bool { return p.has(func(k stepKind) bool { return k >= put }) }

// isRepeatable reports whether the plan only reads, or only writes what does not depend on the keys' values. A take
// counts as such, because of its request id.
func (p *plan) isRepeatable() bool {
	dependsOnValues := p.multi || p.has(func(k stepKind) bool { return k < put || k == add || k == edit })
	return !p.writes() || !dependsOnValues
}

func (p *plan) keysFit() bool {
	return !slices.ContainsFunc(p.steps, func(s step) bool { return s.key == "" || len(s.key) > client.MaxKeySize })
}

// A mark is a key as a watch found it.
type mark struct {
	key     string
	found   bool
	version client.Version
}

func (m mark) check() client.Op {
	return client.Check(m.key, client.IfUnchanged(client.Item{Found: m.found, Version: m.version}))
}

// An entry is what a key holds.
type entry struct {
	found bool
	value string
	expiry

	readAt time.Time // The cell time when the entry was read, which its expiry is compared with.
}

func entryOf(item client.Item, readAt time.Time) entry {
	e := entry{found: item.Found, value: string(item.Value), readAt: readAt}
	if !item.Expires.IsZero() {
		e.until = item.Expires.UnixMicro()
	}
	return e
}

// An expiry is a span of time or a date, or if zero, never. A span is left for the
// range to turn into a date, by the clock that will also end it.
type expiry struct {
	ttl   time.Duration
	until int64 // Microseconds since 1970.
}

func (e expiry) never() bool { return e == expiry{} }

func (e expiry) date(now time.Time) time.Time {
	if e.ttl != 0 {
		return now.Add(e.ttl)
	}
	return time.UnixMicro(e.until)
}

func (e expiry) option() client.Option {
	if e.never() {
		return client.Option{}
	}
	if e.until != 0 {
		return client.Until(time.UnixMicro(e.until))
	}
	return client.TTL(e.ttl)
}

// A step is one thing done to one key.
type step struct {
	kind   stepKind
	key    string
	value  string // Of a put.
	expiry expiry // Of a put or an expire.
	by     int64  // Of an add or a take.
	floor  int64  // Of a take.

	// show makes the reply from the entry that the step found, or after an add,
	// left. Without it, the reply is OK.
	show func(entry) resp.Reply

	edit func(*draft) resp.Reply
}

type stepKind uint8

const (
	read  stepKind = iota
	probe          // A read without the value.
	watch          // A probe that leaves a mark.

	// The rest may write.
	put
	remove
	expire
	add
	take // An add with a guard.
	edit // The store has no operation for it. It may change any key that its plan names.
)

// editing plans an edit of one key.
func editing(key string, change func(*page) resp.Reply) plan {
	return planOf(step{kind: edit, key: key, edit: func(d *draft) resp.Reply { return change(d.page(key)) }})
}

func (s *step) op() client.Op {
	switch s.kind {
	case probe, watch:
		return client.Watch(s.key)
	case put:
		return client.Put(s.key, []byte(s.value), s.expiry.option(), client.AllowEmpty())
	case remove:
		return client.Delete(s.key)
	case expire:
		return client.Expire(s.key, s.expiry.option())
	case add:
		return client.Add(s.key, s.by, client.Canonical())
	case take: // Just as the other listeners would send it, so that a retry may go through any.
		return client.Add(s.key, s.by, client.Min(s.floor))
	}
	return client.Get(s.key)
}

func (s *step) reply(e entry) resp.Reply {
	if s.show == nil {
		return resp.OK
	}
	return s.show(e)
}
