package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// LimitIgnored is the check that a request over a size limit is rejected. That it changes nothing is checked as for
// any refused write, and a request at a limit that is rejected is a RequestRejected.
const LimitIgnored Check = "limit_ignored"

// A SizeClass says how a request stands to the size limits. It is in the record, so that a record keeps its meaning
// if a limit changes.
type SizeClass string

// An ordinary request has no class.
const (
	AtLimit   SizeClass = "at_limit"   // It must be served.
	OverLimit SizeClass = "over_limit" // It must be rejected, and change nothing.

	// AtLimitWithoutBackup may be served or rejected. The old rows that a backup keeps count toward the limit on what
	// one request stores, and the recorder cannot know whether a range is keeping them.
	AtLimitWithoutBackup SizeClass = "at_limit_without_backup"
)

const (
	limitMark = extraMark + "limit-"

	// maxJSONMessage is the limit that docs/applications/api.md gives.
	maxJSONMessage = 2 * client.MaxRequestSize

	// largeTimeout lets nodes with the race detector, on two cores, get through a request of 4 MiB.
	largeTimeout = 15 * time.Second

	// A round stores about 11 MiB. With these pauses it takes about 10 s.
	pauseAfterSmall = 100 * time.Millisecond
	pauseAfterLarge = time.Second
	meanRest        = 30 * time.Second

	// The rest between rounds grows by this many times the round's quickest large write. That one measures the
	// machine and not the faults. It adds seconds as a rule, and minutes with the race detector on two cores.
	restPerLatency = 500
)

func (c *Call) testsLimits() bool { return strings.Contains(c.Ops[0].Key, limitMark) }

// A limitScript sends requests at each size limit and just over it, one at a time, in rounds. Each round has new tags.
// Some limits depend on what is stored, so a request is sent only once all before it are known to have been applied.
type limitScript struct {
	*Recorder
	ctx      context.Context // Ends with the load.
	workload *workload
	rounds   int           // That have ended.
	quickest time.Duration // Of this round's large writes. Zero before the first is answered.
}

// stopped reports whether to send no new request. The first round goes on after the load has ended, without its pauses,
// so that even the shortest recording tries every limit.
func (s *limitScript) stopped() bool {
	return s.life.Err() != nil || s.ctx.Err() != nil && s.rounds > 0
}

// A limitStep is one request of a round.
type limitStep struct {
	size        SizeClass
	ops         []Op
	messageSize int
	large       bool // It stores much, so a longer pause follows it.
	repeat      bool // It is sent again once it has been answered.
}

func (s *limitScript) run() {
	var oldLargeKeys []string
	for !s.stopped() {
		// The last round's large values have now been through a rest and its faults. They are read, and then deleted
		// to keep the table small.
		for _, key := range oldLargeKeys {
			s.play([]limitStep{{ops: []Op{{Kind: Get, Key: key}}}, {ops: []Op{{Kind: Delete, Key: key}}}})
		}
		var steps []limitStep
		steps, oldLargeKeys = s.largeSteps()
		s.play(steps)
		s.play(s.smallSteps())
		s.rounds++
		s.sleep(meanRest/2 + time.Duration(s.workload.dice.Int64N(int64(meanRest))) + restPerLatency*s.quickest)
		s.quickest = 0
	}
}

// largeSteps returns the requests at the limits on bytes, and the keys in which they leave large values.
func (s *limitScript) largeSteps() (steps []limitStep, keys []string) {
	tag := s.workload.newTag(limitMark)
	for i := range client.MaxWriteSize/client.MaxValueSize + 1 {
		keys = append(keys, fmt.Sprint(tag, "large-", i))
	}
	tiny := tag + "tiny"
	// With its two keys, a request of a full value and one of this size is exactly at the limit.
	rest := client.MaxRequestSize - client.MaxValueSize - 2*len(keys[0])
	mostKeys := keys[:client.MaxWriteSize/client.MaxValueSize] // One request may rewrite these, but not all.
	readFull := []Op{{Kind: Get, Key: keys[0]}, {Kind: Get, Key: keys[1]}}
	return []limitStep{
		{size: AtLimit, ops: []Op{{Kind: Put, Key: tiny, Value: "1"}}}, // The shortest value.

		// One value.
		{size: AtLimit, ops: []Op{s.put(keys[0], client.MaxValueSize)}, large: true},
		{size: OverLimit, ops: []Op{s.put(keys[0], client.MaxValueSize+1)}},

		// The keys and values of one request.
		{size: AtLimit, ops: []Op{s.put(keys[1], client.MaxValueSize), s.put(keys[2], rest)}, large: true},
		{size: OverLimit, ops: []Op{s.put(keys[1], client.MaxValueSize), s.put(keys[2], rest+1)}},
		{size: AtLimit, ops: []Op{s.put(keys[3], client.MaxValueSize), s.put(keys[4], rest)}, large: true},

		// The values that one request reads. If it also writes, they are stored for its retries.
		{size: AtLimit, ops: readFull},
		{size: OverLimit, ops: slices.Concat(readFull, []Op{{Kind: Get, Key: tiny}})},
		{size: AtLimit, ops: slices.Concat(readFull, []Op{s.smallPut(tag + "read")}), large: true, repeat: true},
		{size: OverLimit, ops: slices.Concat([]Op{s.smallPut(tag + "read")}, readFull, []Op{{Kind: Get, Key: tiny}})},
		{size: AtLimit, ops: []Op{{Kind: Scan, Key: tag, Limit: client.MaxScanLimit}}},

		// All that one request stores. An expire is a few bytes to send, but it rewrites its key's value.
		{size: OverLimit, ops: expires(keys, time.Second)},
		{size: AtLimitWithoutBackup, ops: expires(mostKeys, 24*time.Hour), large: true},

		// A JSON message.
		{size: AtLimit, ops: []Op{s.smallPut(tag + "message")}, messageSize: maxJSONMessage},
		{size: OverLimit, ops: []Op{s.smallPut(tag + "message")}, messageSize: maxJSONMessage + 1},
	}, keys
}

// smallSteps returns the requests at the limits on a key, a ttl, the number of operations and a page of a scan.
func (s *limitScript) smallSteps() []limitStep {
	tag := s.workload.newTag(limitMark)
	longestKey := tag + strings.Repeat("k", client.MaxKeySize-len(tag))
	steps := []limitStep{
		{size: AtLimit, ops: []Op{s.smallPut(longestKey)}},
		{size: OverLimit, ops: []Op{s.smallPut(longestKey + "k")}},
		{size: AtLimit, ops: []Op{{Kind: Get, Key: longestKey}}},
		{size: AtLimit, ops: []Op{{Kind: Put, Key: tag + "ttl", Value: "at", TTL: kv.MaxTTL}}},
		{size: OverLimit, ops: []Op{{Kind: Put, Key: tag + "ttl", Value: "over", TTL: kv.MaxTTL + time.Millisecond}}},
	}
	tag = s.workload.newTag(limitMark)
	steps = append(steps, limitStep{size: OverLimit, ops: s.smallPuts(tag, 0, client.MaxOps+1)})
	for first := 0; first <= client.MaxScanLimit; first += client.MaxOps {
		steps = append(steps, limitStep{size: AtLimit, ops: s.smallPuts(tag, first, client.MaxOps)})
	}
	return append(steps,
		limitStep{size: AtLimit, ops: []Op{{Kind: Scan, Key: tag, Limit: client.MaxScanLimit}}},
		limitStep{size: OverLimit, ops: []Op{{Kind: Scan, Key: tag, Limit: client.MaxScanLimit + 1}}})
}

func (s *limitScript) put(key string, size int) Op {
	return Op{Kind: Put, Key: key, Value: largeValue(s.workload.value(), size)}
}

func (s *limitScript) smallPut(key string) Op {
	return Op{Kind: Put, Key: key, Value: s.workload.value()}
}

func (s *limitScript) smallPuts(tag string, first, count int) (ops []Op) {
	for i := range count {
		ops = append(ops, s.smallPut(fmt.Sprint(tag, first+i)))
	}
	return ops
}

func expires(keys []string, ttl time.Duration) (ops []Op) {
	for _, key := range keys {
		ops = append(ops, Op{Kind: Expire, Key: key, TTL: ttl})
	}
	return ops
}

// play takes some steps in order. It stops if the script has, or if it cannot learn what a step has left.
func (s *limitScript) play(steps []limitStep) {
	for _, step := range steps {
		if s.stopped() || !s.take(step) {
			return
		}
		if step.large {
			s.sleep(pauseAfterLarge)
		} else {
			s.sleep(pauseAfterSmall)
		}
	}
}

// take sends a request until it is answered or rejected, and reports whether it was. Each listener checks the limits
// for itself, so a request that is over one, and therefore costs little, goes through every listener.
func (s *limitScript) take(step limitStep) (ok bool) {
	if step.size != OverLimit {
		return s.insist(step, s.cfg.Extra.Callers)
	}
	for _, via := range []Protocol{Native, JSON, Redis} {
		callers := slices.DeleteFunc(slices.Clone(s.cfg.Extra.Callers), func(c Caller) bool { return c.Via != via })
		s.tryOverLimit(step, callers)
	}
	s.tryOverLimit(step, s.cfg.Extra.Unchecked)
	return true
}

func (s *limitScript) newStepCall(step limitStep) Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	call := s.newCall(s.cfg.Table, step.ops...)
	call.Size = step.size
	call.MessageSize = step.messageSize
	return call
}

// tryOverLimit makes one call. It needs no retry, since it may not take effect whatever its outcome.
func (s *limitScript) tryOverLimit(step limitStep, callers []Caller) {
	call := s.newStepCall(step)
	caller, ok := pickCaller(s.workload.dice, callers, &call)
	if !ok || s.stopped() {
		return
	}
	if needsID(caller.Via, &call) {
		call.ID = newDatedID()
	}
	s.send(caller, call, largeTimeout)
}

func (s *limitScript) insist(step limitStep, callers []Caller) (ok bool) {
	dice, call, inDoubt := s.workload.dice, s.newStepCall(step), false
	for {
		caller, ok := pickCaller(dice, callers, &call)
		if !ok {
			return true // The step is for a listener that this recording does not use.
		}
		if call.ID == "" && needsID(caller.Via, &call) {
			call.ID = newDatedID()
		}
		call = s.send(caller, call, largeTimeout)
		if took := call.Returned - call.Sent; call.Outcome == OK && step.large {
			s.quickest = min(cmp.Or(s.quickest, took), took)
		}
		if call.settled() && step.repeat && call.ID != "" {
			caller, _ = pickCaller(dice, callers, &call)
			s.send(caller, call, largeTimeout)
		}
		if call.settled() || call.Outcome == Invalid {
			return true
		}
		inDoubt = inDoubt || call.Outcome == Unknown
		cannotRetry := inDoubt && call.ID == "" || call.Code == codeTooOld
		if cannotRetry || !inDoubt && s.stopped() || !s.pause(dice, callTimeout) {
			return false
		}
	}
}

func (s *limitScript) sleep(d time.Duration) { sleep(s.ctx, d) }

// sleep returns early if ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// checkLimits finds a request over a limit that was served. It looks only at the tags that are judged, because a
// failover may drop the values that made a request too large.
func (c *checker) checkLimits() {
	for _, r := range c.requests {
		switch {
		case r.Size == OverLimit && r.settled():
			c.found.Add(LimitIgnored, "%v", r)
		case r.Size == OverLimit && r.Outcome == Invalid:
			c.counts.Extra.OverLimit++
		case r.Size != "" && r.settled():
			c.counts.Extra.AtLimit++
		}
	}
}
