package record

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

const (
	owners      = 48
	ownedSlots  = 24
	largeOwners = 2
	largeSlots  = 5
)

func slotValue(value int64, size int) []byte {
	head := strconv.AppendInt(nil, value, 10)
	if size == 0 {
		return head
	}
	return append(append(head, ':'), noise(value+int64(size), size-len(head)-1)...)
}

func slotNumber(value []byte) int64 {
	head, _, padded := bytes.Cut(value, []byte(":"))
	n, err := strconv.ParseInt(string(head), 10, 64)
	if err != nil || padded && !bytes.Equal(value, slotValue(n, len(value))) {
		return -1
	}
	return n
}

// fillStep copies an item of an answer.
func fillStep(s *history.Step, it client.Item) {
	s.Version, s.Told, s.Found = int64(it.Version), s.Op == "get" || s.Op == "delete" || s.Op == "expire", it.Found
	if s.Op == "add" || s.Op == "get" && it.Found {
		s.Got = slotNumber(it.Value)
	}
	if s.Op == "get" && it.Found {
		if s.Expires = 0; !it.Expires.IsZero() {
			s.Expires = history.Time(it.Expires.UnixMicro())
		}
	}
}

type owner struct {
	*recorder
	index int
	slots []int
	kinds map[int]history.Slot
}

func (o *owner) newSlot(s history.Slot) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.h.Slots = append(o.h.Slots, s)
	o.kinds[len(o.h.Slots)-1] = s
	return len(o.h.Slots) - 1
}

func (o *owner) key(slot int) string { return o.h.SlotKey(slot, o.kinds[slot]) }

func (r *recorder) startSlots() {
	for i := range owners + largeOwners {
		o := &owner{recorder: r, index: i, kinds: map[int]history.Slot{}}
		if i < owners {
			for j := range ownedSlots {
				o.slots = append(o.slots, o.newSlot(history.Slot{Owner: i, Numeric: j%2 == 0, LongKey: j == 1}))
			}
			r.every(r.period(.2, owners), o.small)
		} else if r.large > 0 {
			for j := range largeSlots {
				o.slots = append(o.slots, o.newSlot(history.Slot{Owner: i, LongKey: j%2 == 0}))
			}
			r.every(r.large*largeOwners, o.large)
		}
	}
}

func randomTTL() history.Time {
	return []history.Time{0, 0, 0, history.Millis(50 + rand.Int64N(1000)), history.Millis(1000 + rand.Int64N(4000)),
		history.Millis(5000 + rand.Int64N(20000)), 3600 * history.Second}[rand.IntN(7)]
}

func (o *owner) step(slot int, op string) history.Step {
	s := history.Step{Slot: slot, Op: op, Expires: -1}
	if op == "put" || op == "create" {
		if s.Value = 1000 * o.ids.Add(1); !o.kinds[slot].Numeric {
			s.Size = 24 + rand.IntN(2000)
		}
	}
	if op != "get" && op != "delete" {
		s.TTL = randomTTL()
	}
	return s
}

// small scans the owner's slots, or makes a few steps in a row on one or two of them.
func (o *owner) small() {
	if rand.IntN(12) == 0 {
		o.scan()
		return
	}
	by, pair := o.anyOf(history.Go, history.Go, history.Go, history.JSON, history.GRPC, history.Redis, history.Redis), rand.Perm(ownedSlots)[:2]
	var steps []history.Step
	for range 1 + rand.IntN(4) {
		slot := o.slots[pair[rand.IntN(4)/3]]
		op := []string{"get", "get", "put", "put", "put", "create", "add", "add", "expire", "delete"}[rand.IntN(10)]
		if op == "add" && !o.kinds[slot].Numeric || op == "expire" && by.protocol != history.Go && by.protocol != history.Redis {
			op = "get"
		}
		steps = append(steps, o.step(slot, op))
	}
	if by.protocol == history.Redis {
		o.pipeline(by, steps)
	} else if rand.IntN(4) == 0 && !slices.ContainsFunc(steps, func(s history.Step) bool { return s.Op == "create" }) {
		o.transact(by, steps)
	} else {
		for _, s := range steps {
			if slices.Contains(o.slots, s.Slot) {
				o.transact(by, []history.Step{s})
			}
		}
	}
}

// large makes one request that is at a limit of docs/applications/api.md or docs/reference/limits.md, or just beyond it.
func (o *owner) large() {
	by, order := o.anyOf(history.Go, history.Go, history.JSON, history.GRPC), rand.Perm(largeSlots)
	steps := func(op string, n int, oversize string) (all []history.Step) {
		for i := range n {
			s := o.step(o.slots[order[i%largeSlots]], op)
			if s.Oversize = oversize; s.TTL > 0 {
				s.TTL += 30 * history.Second
			}
			if op == "put" {
				s.Size = client.MaxValueSize
			}
			all = append(all, s)
		}
		return all
	}
	switch n := rand.IntN(16); {
	case n < 4:
		o.transact(by, steps("put", 1, ""))
	case n == 4:
		o.pipeline(o.anyOf(history.Redis), steps("put", 3, ""))
	case n == 5:
		put := steps("put", 1, "always")
		put[0].Size++
		o.transact(by, put)
	case n < 9: // Exactly as much as a request may send, or a byte more.
		puts := steps("put", 2, map[bool]string{true: "always"}[n == 8])
		puts[1].Size = client.MaxRequestSize - puts[0].Size - len(o.key(puts[0].Slot)) - len(o.key(puts[1].Slot)) + n/8
		o.transact(by, puts)
	case n < 11:
		n := 2 + rand.IntN(4)
		o.transact(o.anyOf(history.Go), steps("expire", n, map[bool]string{true: "perhaps"}[n > 2]))
	case n == 11:
		o.pipeline(o.anyOf(history.Redis), steps("expire", largeSlots, ""))
	case n == 12 && rand.IntN(2) == 0:
		o.transact(by, steps("delete", largeSlots, "perhaps"))
	case n == 13: // As many operations as a request may have, or one more.
		more := rand.IntN(2)
		puts := steps("put", client.MaxOps+more, []string{"", "always"}[more])
		for i := range puts {
			puts[i].Slot, puts[i].Size = puts[0].Slot, 15000
		}
		o.transact(by, puts)
	default:
		o.transact(by, steps("get", 2, ""))
	}
}

// transact sends steps as one transaction. It repeats that with its id while the outcome is unknown, for up to 40 s.
func (o *owner) transact(by caller, steps []history.Step) {
	q, writes := request{limit: history.Timeout}, false
	for _, s := range steps {
		next := op{kind: s.Op, key: o.key(s.Slot), by: 1, ttl: time.Duration(s.TTL) * time.Microsecond}
		if s.Op == "put" || s.Op == "create" {
			next.kind, next.value, next.ifAbsent = "put", slotValue(s.Value, s.Size), s.Op == "create"
		}
		q.ops, writes = append(q.ops, next), writes || s.Op != "get"
	}
	if writes {
		q.id, q.wait = o.clients[0].NewRequestID(), o.standbys && rand.IntN(30) == 0
	}
	begin := history.Now()
	res := o.send(by, q)
	for writes && res.outcome == history.Unknown && res.code != "request_id_too_old" && history.Now() < begin+40*history.Second &&
		o.sleep(100*time.Millisecond) {
		if by.protocol != history.Go {
			by = o.anyOf(history.JSON, history.GRPC)
		}
		q.wait = false
		if res = o.send(by, q); res.outcome == history.Refused {
			res.outcome = history.Unknown
		}
	}
	for i := range steps {
		s := &steps[i]
		s.Protocol, s.Node, s.Begin, s.End, s.Wait, s.Outcome, s.Code, s.Epoch = by.protocol, by.node(), begin, history.Now()+1, q.wait, res.outcome, res.code, res.Epoch
		if res.outcome == history.OK {
			fillStep(s, res.Items[i])
		}
	}
	o.keep(steps)
}

// pipeline sends steps through Redis. Each has an outcome of its own.
func (o *owner) pipeline(by caller, steps []history.Step) {
	conn := by.gateway.redis()
	if conn == nil {
		return
	}
	defer by.gateway.release(conn)
	var commands [][]any
	for i := range steps {
		s, key := &steps[i], o.key(steps[i].Slot)
		var command []any
		switch s.Op {
		case "get":
			command = []any{[]string{"GET", "GET", "PEXPIRETIME"}[rand.IntN(3)], key}
		case "put", "create":
			if command = []any{"SET", key, slotValue(s.Value, s.Size)}; s.Op == "create" {
				command = append(command, "NX")
			}
			if s.TTL > 0 {
				command = append(command, "PX", int64(s.TTL/1000))
			} else if s.Keep = s.Op == "put" && s.Size < 10000 && rand.IntN(4) == 0; s.Keep {
				command = append(command, "KEEPTTL")
			}
		case "add":
			if s.TTL, command = 0, []any{"INCR", key}; rand.IntN(2) == 0 {
				command = []any{"CELLSTONE.TAKE", key, -1, fmt.Sprint(o.h.Name, "-", o.ids.Add(1))}
			}
		case "expire":
			if command = []any{"PEXPIRE", key, int64(s.TTL / 1000)}; s.TTL == 0 {
				command = []any{"PERSIST", key}
			}
		case "delete":
			command = []any{"DEL", key}
		}
		commands = append(commands, command)
	}
	begin := history.Now()
	for i, got := range conn.do(commands...) {
		s := &steps[i]
		s.Protocol, s.Node, s.Begin, s.End, s.Outcome = history.Redis, by.node(), begin, history.Now()+1, history.OK
		if e, ok := got.(redisError); ok {
			s.Outcome, s.Code = e.outcome()
			continue
		}
		switch commands[i][0] {
		case "GET":
			if s.Told, s.Found = true, got != nil; s.Found {
				s.Got = slotNumber(got.([]byte))
			}
		case "PEXPIRETIME":
			s.Told, s.Found, s.Expires = true, got != int64(-2), history.Millis(max(0, redisNumber(got)))
		case "SET":
			if got == nil {
				s.Outcome = history.Failed
			}
		case "INCR":
			s.Got = redisNumber(got)
		case "CELLSTONE.TAKE":
			s.Got = redisNumber(got.([]any)[1])
		case "PEXPIRE", "DEL":
			s.Told, s.Found = true, got == int64(1)
		}
	}
	o.keep(steps)
}

// scan reads all of the owner's slots in one page.
func (o *owner) scan() {
	begin := history.Now()
	res := o.send(o.anyOf(history.Go), request{ops: []op{{kind: "scan", key: o.h.OwnerTag(o.index)}}, limit: history.Timeout})
	if res.outcome != history.OK || res.More {
		return
	}
	var steps []history.Step
	for _, slot := range o.slots {
		s := history.Step{Slot: slot, Op: "get", Protocol: history.Go, Node: "scan", Begin: begin, End: history.Now() + 1, Outcome: history.OK,
			Epoch: res.Epoch, Told: true, Expires: -1}
		if i := slices.IndexFunc(res.Items, func(it client.Item) bool { return it.Key == o.key(slot) }); i >= 0 {
			fillStep(&s, res.Items[i])
		}
		steps = append(steps, s)
	}
	o.keep(steps)
}

// keep records steps, and replaces each slot that may yet be changed by one of them.
func (o *owner) keep(steps []history.Step) {
	for j, s := range steps {
		steps[j].Wait = s.Wait || o.h.TableWaits() && (s.Op == "put" || s.Op == "add")
		if i := slices.Index(o.slots, s.Slot); i >= 0 && s.Outcome == history.Unknown && s.Op != "get" {
			o.slots[i] = o.newSlot(o.kinds[s.Slot])
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.h.Steps = append(o.h.Steps, steps...)
}
