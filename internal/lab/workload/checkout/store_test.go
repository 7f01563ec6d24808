package checkout

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	storeRanges  = 4
	storeLatency = 2 * time.Millisecond
	storeCores   = 2
)

// A store is a right Target in memory, until a test bends it. Tests run on
// synctest's clock, so what they assert about time holds on any machine.
type store struct {
	// delay, if set, replaces storeLatency. serve, if set, replaces apply.
	delay func(r *Request) time.Duration
	serve func(r *Request) Answer

	mu      sync.Mutex
	dice    *rand.Rand
	values  map[string]string
	answers map[string]Answer
	version int64
	applied int64 // Writes with an ID, marks included.
	ids     atomic.Uint64
	born    time.Time
}

func newStore() *store {
	return &store{
		dice: rand.New(rand.NewPCG(1, 2)), born: time.Now(),
		values: map[string]string{}, answers: map[string]Answer{},
	}
}

func (s *store) Client(int) Client { return s }

func (s *store) NewID() string { return strconv.FormatUint(s.ids.Add(1), 10) }

func (s *store) RangeOf(key []byte) uint64 { return uint64(crc32.ChecksumIEEE(key) % storeRanges) }

func (s *store) Usage(context.Context) []Usage {
	return []Usage{{"n1", 1, 100 + storeCores*time.Since(s.born).Seconds(), 0}}
}

func (s *store) Send(_ context.Context, r *Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delay, serve := storeLatency, s.apply
	if s.delay != nil {
		delay = s.delay(r)
	}
	if s.serve != nil {
		serve = s.serve
	}
	time.AfterFunc(delay, func() {
		s.mu.Lock()
		answer := serve(r)
		s.mu.Unlock()
		r.Done(answer)
	})
}

func (s *store) apply(r *Request) Answer {
	if r.ID == "" {
		return s.execute(r)
	}
	answer, seen := s.answers[r.ID]
	if !seen {
		answer = s.execute(r)
		s.answers[r.ID] = answer
		if answer.Outcome == OK {
			s.applied++
		}
	}
	return answer
}

func (s *store) execute(r *Request) Answer {
	value, found := s.values[string(r.Key)]
	stock, _ := strconv.ParseInt(value, 10, 64)
	switch {
	case r.Op == Read && found:
		return Answer{Outcome: OK, Value: []byte(value)}
	case r.Op == Insert && !found:
		return Answer{Outcome: OK, Version: s.set(r.Key, string(r.Value))}
	case r.Op == Add && stock+r.By >= 0:
		return s.setStock(r.Key, stock+r.By)
	case r.Op == Add:
		return Answer{Outcome: Declined, Value: []byte(value)}
	}
	return Answer{Outcome: Declined}
}

func (s *store) set(key []byte, value string) (version int64) {
	s.values[string(key)] = value
	s.version++
	return s.version
}

func (s *store) stock(key []byte) int64 {
	stock, _ := strconv.ParseInt(s.values[string(key)], 10, 64)
	return stock
}

func (s *store) setStock(key []byte, stock int64) Answer {
	text := strconv.FormatInt(stock, 10)
	return Answer{Outcome: OK, Value: []byte(text), Version: s.set(key, text)}
}

// bend serves one in so many of the matching requests differently.
func (s *store) bend(oneIn int, matches func(*Request) bool, instead func(*Request) Answer) {
	rest := s.apply
	if s.serve != nil {
		rest = s.serve
	}
	s.serve = func(r *Request) Answer {
		if matches(r) && s.dice.IntN(oneIn) == 0 {
			return instead(r)
		}
		return rest(r)
	}
}

// limit makes requests queue for a server that handles so many a second.
func (s *store) limit(perSecond float64) {
	var free time.Time
	s.delay = func(*Request) time.Duration {
		if time.Now().After(free) {
			free = time.Now()
		}
		free = free.Add(time.Duration(float64(time.Second) / perSecond))
		return time.Until(free) + storeLatency
	}
}

func anything(*Request) bool      { return true }
func isAdd(r *Request) bool       { return r.Op == Add }
func isTake(r *Request) bool      { return r.By < 0 }
func isRelease(r *Request) bool   { return r.By > 0 }
func isOrder(r *Request) bool     { return r.Op == Insert && strings.Contains(string(r.Key), "/order/") }
func isStockRead(r *Request) bool { return r.Op == Read && strings.Contains(string(r.Key), "/item/") }

func fail(outcome Outcome) func(*Request) Answer {
	return func(*Request) Answer { return Answer{Outcome: outcome, Err: errors.New("out of order")} }
}

// applyAnd runs the request, but answers with another outcome.
func (s *store) applyAnd(outcome Outcome) func(*Request) Answer {
	return func(r *Request) Answer {
		s.apply(r)
		return fail(outcome)(r)
	}
}
