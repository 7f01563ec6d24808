package sim

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A rangeClient is the actor.World of one process. It does whatever package rangeclient
// could, and nothing that a World must not.
type rangeClient struct {
	site    *site
	process *process              // Nil for an operator's.
	leaders map[*history]*machine // Who answered last, deposed or not.

	relayedTo map[*machine]bool // The machines that this process reaches through a relay.

	// sharedTable is set if the commands are for a shared table. They name the copies of its group.
	sharedTable *fleet.SharedTable
}

var _ actor.World = (*rangeClient)(nil)

func newRangeClient(s *site, p *process) *rangeClient {
	return &rangeClient{site: s, process: p, leaders: map[*history]*machine{}, relayedTo: map[*machine]bool{}}
}

func (c *rangeClient) deliver(f func()) {
	if c.process == nil {
		c.site.after(0, f)
	} else {
		c.process.actorLoop.post(f)
	}
}

// Ranges goes by the controller's map, and now and then gets no answer.
func (c *rangeClient) Ranges(name string, table keyspace.TableID, done func([]keyspace.Bounds)) {
	g, to := c.site.world, c.site.site(name)
	if g.routes.between(c.site, to).cuts+g.routes.between(to, c.site).cuts > 0 || g.chance(10*g.routes.unruliness) {
		g.after(time.Second, func() { c.deliver(func() { done(nil) }) })
		return
	}
	var ranges []keyspace.Bounds
	for _, r := range to.latest.Ranges {
		if r.Bounds.Table == table {
			ranges = append(ranges, r.Bounds)
		}
	}
	delay := ms
	if to != c.site {
		delay = g.between(2*g.routes.farDelay, 2*g.routes.farDelay+50*ms)
	}
	g.after(delay, func() { c.deliver(func() { done(ranges) }) })
}

// A rangeCall is one command on its way.
type rangeCall struct {
	*rangeClient
	to      *site
	command []byte
	cmd     kv.Command
	done    func(kv.Result) // Nil once it has been called.

	within *history
	with   *process // Nil while it cannot have run.
	posted time.Duration
}

func (c *rangeClient) Exec(name string, cmd kv.Command, timeout time.Duration, done func(kv.Result)) {
	p := &rangeCall{rangeClient: c, to: c.site.site(name), command: kv.AppendCommand(nil, &cmd), done: done, posted: c.site.now}
	p.cmd = kv.ReadCommand(codec.NewReader(p.command))
	if p.cmd.Ops[0].Kind == kv.Call && p.to.name == fleet.DirectoryCell {
		c.site.globe.overhear(p.cmd.Ops[0].Value, c.site.now)
	}
	p.dispatch()
	p.watch(c.site.now + timeout)
}

func (p *rangeCall) over() bool { return p.done == nil || p.process != nil && p.process.dead }

func (p *rangeCall) end(result kv.Result) {
	if done := p.done; !p.over() {
		p.done = nil
		p.deliver(func() { done(result) })
	}
}

func (p *rangeCall) giveUp() {
	if delete(p.leaders, p.within); p.with != nil {
		p.end(kv.Result{Code: kv.Interrupted})
	} else {
		p.end(kv.Result{Code: kv.NoQuorum})
	}
}

// watch gives up at the deadline, or once the node is known to be dead or replaced.
func (p *rangeCall) watch(deadline time.Duration) {
	s := p.site
	s.after(min(deadline-s.now, 200*ms), func() {
		switch audible := s.routes.between(p.to, s).cuts == 0; {
		case p.over():
		case s.now >= deadline:
			p.giveUp()
		case audible && p.with != nil && (p.with.dead || p.within.leader != p.with.machine.id && (p.with.paused || p.parted(p.with))):
			p.giveUp()
		default:
			p.watch(deadline)
		}
	})
}

// relayDelay is about how long package rangeclient takes to find a relay around a cut link.
const relayDelay = 800 * ms

// parted reports whether a cut link lies between the call's two ends, and no relay leads around it yet.
// The real client keeps a relayed connection, so it waits for the first command only.
func (p *rangeCall) parted(to *process) bool {
	if p.process == nil {
		return false
	}
	if p.to != p.site {
		return p.site.routes.linkIsCut(p.process.machine, to.machine) // No relay is modelled, which is the harder case.
	}
	from := p.process.machine
	if p.linked(from, to.machine) {
		delete(p.relayedTo, to.machine)
		return false
	}
	hasRelay := slices.ContainsFunc(p.site.machines, func(relay *machine) bool {
		return relay.up() && !relay.process.paused && p.linked(from, relay) && p.linked(relay, to.machine)
	})
	if !hasRelay {
		delete(p.relayedTo, to.machine)
		return true
	}
	if p.site.now-p.posted >= relayDelay {
		p.relayedTo[to.machine] = true
	}
	return !p.relayedTo[to.machine]
}

// linked reports whether two machines of the call's own cell can reach each other directly.
func (p *rangeCall) linked(a, b *machine) bool {
	return !p.site.network.link(a, b).cut && !p.site.network.link(b, a).cut
}

// callsMethod reports whether a command is a call of an actor's method.
func (p *rangeCall) callsMethod(method string) bool {
	op := p.cmd.Ops[0]
	return op.Kind == kv.Call && bytes.Contains(op.Value, []byte(`"method":"`+method+`"`))
}

func (p *rangeCall) dispatch() {
	if p.over() {
		return
	}
	var leader *machine
	if p.within = p.to.rangeAt(p.cmd.Table, p.cmd.Position()); p.within != nil && p.within.leader != 0 {
		if leader = p.leaders[p.within]; leader == nil {
			leader = p.to.machine(p.within.leader)
		}
	}
	if leader == nil || !leader.up() || p.parted(leader.process) || p.site.routes.detains(p) {
		delete(p.leaders, p.within)
		p.site.after(p.site.between(10*ms, 100*ms), p.dispatch)
		return
	}
	p.with, p.leaders[p.within] = leader.process, leader
	p.carry(p.site, p.to, len(p.command), func() { p.arrive(p.with) })
}

func (p *rangeCall) carry(from, to *site, size int, arrive func()) {
	p.site.checkMessageSize(size)
	routes := p.site.routes
	routes.send(routes.between(from, to), routedMessage{size: size, urgent: p.cmd.Ops[0].Kind == kv.Call, arrive: arrive, lost: p.giveUp})
}

func (p *rangeCall) arrive(at *process) {
	g := p.site.world
	if fleet := p.site.globe; fleet != nil {
		if keep := controlIn(&p.cmd).Keep; keep != nil {
			fleet.chronicle.Confirmed(keep.Covers, keep.Epoch, keep.Copied)
		}
	}
	cmd := p.cmd
	if p.sharedTable != nil {
		if _, found := resolveAlias(*p.sharedTable, &cmd, at); !found {
			p.carry(p.to, p.site, 1, func() { p.hear(kv.Result{Code: kv.NotHome}) })
			return
		}
	}
	at.actorLoop.submit(cmd, func() func(kv.Result) {
		arrived := g.now
		return func(result kv.Result) {
			encoded := kv.AppendResult(nil, &result)
			g.absorb(encoded)
			p.witness(at.machine, arrived, result)
			p.carry(p.to, p.site, len(encoded), func() { p.hear(result) })
		}
	})
}

func (p *rangeCall) hear(result kv.Result) {
	if result.Code == kv.Moved || result.Code == kv.NoQuorum {
		delete(p.leaders, p.within)
	}
	if result.Code != kv.Moved {
		p.end(result)
		return
	}
	p.with = nil
	p.site.after(10*ms, p.dispatch)
}

// witness tells the chronicle of shipments that have been applied, and of reports.
func (p *rangeCall) witness(at *machine, arrived time.Duration, result kv.Result) {
	g, op := p.site.globe, &p.cmd.Ops[0]
	if p.site.trace != nil && p.cmd.IsInternal() {
		request := excerpt(op.Kind, op.Value)
		answer := excerpt(op.Kind, append(result.Items, kv.Item{})[0].Value)
		if pull := pullIn(&p.cmd); pull != nil { // These two are binary.
			var pulled eval.Pulled
			_, _ = eval.ParseAnswer(result, &pulled) // A refusal shows in the code.
			request, _ = json.Marshal(eval.Control{Pull: pull})
			answer, _ = json.Marshal(pulled)
		} else if control := controlIn(&p.cmd); control.Apply != nil { // So are these.
			var applied eval.Applied
			_, _ = eval.ParseAnswer(result, &applied)
			request, _ = json.Marshal(control)
			answer, _ = json.Marshal(applied)
		}
		p.site.tracef(at, "answers %s in table %d: %s -> %v %s", p.site.name, p.cmd.Table, request, result.Code, answer)
	}
	var applied eval.Applied
	var backfilled eval.Backfilled
	switch {
	case result.Code != kv.OK || g == nil:
	case op.Kind == kv.Call && p.cmd.Table == cell.GroupTable && p.site == g.directory:
		g.overhear(result.Items[0].Value, arrived)
	case op.Kind == kv.Control && controlIn(&p.cmd).Keep != nil:
		deflated, _ := eval.ParseAnswer(result, new(eval.Kept))
		entries, _ := eval.Inflate(deflated)
		g.chronicle.Logged(entries)
	case op.Kind == kv.Control && p.site == p.to:
		_, notApplied := eval.ParseAnswer(result, &applied)
		_, notBackfilled := eval.ParseAnswer(result, &backfilled)
		if notApplied == nil && applied.Done || notBackfilled == nil && backfilled.Taken {
			g.chronicle.Copied(p.cmd.Table, op.Value)
		}
		if applied.Done && controlIn(&p.cmd).Apply.Seals {
			g.witnessRows(at, applied.Bounds)
		}
	}
}

// witnessRows tells the chronicle of the rows that a range's leader has in its store. A page of a backfill is not sent
// again if it has been committed, even if its leader died before it could answer.
func (g *globe) witnessRows(leader *machine, bounds keyspace.Bounds) {
	for row, err := range leader.process.store.Within(bounds, nil) {
		if err == nil {
			g.chronicle.Copied(bounds.Table, row.Value)
		}
	}
}

// overhear checks any report in a call or a reply that was made no earlier than at.
func (g *globe) overhear(text []byte, at time.Duration) {
	var envelope struct {
		Body struct {
			Cell    string
			Streams []fleet.StreamReport
		}
	}
	if json.Unmarshal(text, &envelope) != nil {
		return
	}
	for _, r := range envelope.Body.Streams {
		if g.tally[streamReported]++; r.Broken {
			g.tally[streamBroken]++
		}
		if err := g.chronicle.Reported(envelope.Body.Cell, r, at); err != nil {
			g.failf("%v", err)
		}
	}
}

func excerpt(kind kv.OpKind, value []byte) []byte {
	if kind == kv.Control {
		value = codec.NewReader(value).Bytes()
	}
	return value[:min(len(value), 600)]
}

// rangeAt is ranges.at, for a cell in which ranges also go.
func (s *site) rangeAt(table keyspace.TableID, p keyspace.Position) *history {
	s.buryRanges()
	return s.ranges.at(table, p)
}

// buryRanges stops expecting anything of the ranges that the map has abandoned.
func (s *site) buryRanges() {
	if s.buried == s.latest {
		return
	}
	s.buried = s.latest
	var live []*history
	for _, h := range s.ranges.all {
		if !s.latest.Abandons(h.Bounds) {
			live = append(live, h)
		} else {
			s.note(rangeAbandoned, nil)
		}
	}
	s.ranges.all = live
}
