package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/fleetcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	openLists = 12 // In each table.
	listSize  = 24 // After which a list is only read, and another opens.
)

// shoppers put load on a fleet. No cut stops them.
type shoppers struct {
	*globe
	open     []*fleetcheck.List
	last     *fleetcheck.List // That anybody has written.
	made     []*purchase      // The writes.
	sessions uint64
	running  bool
	busy     int // Purchases under way.
}

// A shopper sends one request at a time. It knows only what its own cell knows of
// the fleet, so one in a home that is cut off goes on asking that home.
type shopper struct {
	*shoppers
	site         *site // Nil for one that asks any cell.
	session, seq uint64
	fleet        *fleet.Map
	seen         map[string]kv.Timestamp      // By cell.
	signatures   map[string]kv.ClockSignature // Of seen.
	leaders      map[*history]*machine
}

func newShoppers(g *globe) *shoppers { return &shoppers{globe: g} }

func (ss *shoppers) newShopper(s *site) *shopper {
	ss.sessions++
	return &shopper{shoppers: ss, site: s, session: ss.sessions, fleet: ss.chronicle.Map, leaders: map[*history]*machine{},
		seen: map[string]kv.Timestamp{}, signatures: map[string]kv.ClockSignature{}}
}

func (ss *shoppers) start() {
	for i := range openLists * len(ss.settings.tables) {
		ss.open = append(ss.open, ss.chronicle.NewList(ss.settings.tables[i%len(ss.settings.tables)].Name))
	}
	ss.running, ss.last = true, ss.open[0]
	for _, s := range append([]*site{nil, nil}, ss.cells...) {
		ss.newShopper(s).shop((*shopper).nextWrite)
		ss.newShopper(s).shop((*shopper).nextRead)
	}
	ss.newShopper(nil).shop((*shopper).nextRetry)
}

func (sh *shopper) shop(next func(*shopper) *purchase) {
	sh.after(sh.between(0, 100*ms), func() {
		if sh.running {
			next(sh).begin(sh.around(100*ms, pick(sh.dice, 400*ms, 400*ms, 400*ms, 20*time.Second)), func(kv.Result) { sh.shop(next) })
		}
	})
}

// pickList prefers those at home in the shopper's own cell.
func (sh *shopper) pickList() int {
	i := sh.IntN(len(sh.open))
	for range 3 {
		if span, ok := spanOf(sh.fleet, sh.open[i]); sh.site != nil && ok && span.Home.Cell != sh.site.name {
			i = sh.IntN(len(sh.open))
		}
	}
	return i
}

func spanOf(m *fleet.Map, l *fleetcheck.List) (fleet.Span, bool) {
	if i := slices.IndexFunc(m.Spans, l.In); i >= 0 {
		return m.Spans[i], true
	}
	return fleet.Span{}, false
}

func (sh *shopper) nextWrite() *purchase {
	i := sh.pickList()
	if sh.open[i].Writes >= listSize {
		sh.open[i] = sh.chronicle.NewList(sh.open[i].TableName())
	}
	sh.last = sh.open[i]
	sh.made = append(sh.made, sh.write(sh.last, sh.chance(sh.shareThatWaits(sh.last))))
	return sh.made[len(sh.made)-1]
}

func (sh *shopper) shareThatWaits(l *fleetcheck.List) float64 {
	if table, _ := sh.fleet.Table(l.Table); table.Keeper {
		return 0.5
	}
	return 0.05
}

// nextRetry sends an old write again, as a caller might whose answer was lost.
// Enough time has often passed for a move or a failover.
func (sh *shopper) nextRetry() *purchase {
	const recent = 800
	if len(sh.made) == 0 {
		return sh.nextRead()
	}
	old := pick(sh.dice, sh.made[max(0, len(sh.made)-recent):]...)
	return &purchase{shopper: sh, list: old.list, write: old.write, cmd: old.cmd}
}

func (sh *shopper) nextRead() *purchase {
	p := sh.read(pick(sh.dice, sh.last, sh.open[sh.pickList()], sh.open[sh.IntN(len(sh.open))], pick(sh.dice, sh.chronicle.Lists...)), sh.chance(0.7))
	if p.cmd.Remote && sh.chance(0.1) {
		p.cmd.MaxLag = sh.around(100*ms, 4*time.Second)
	}
	return p
}

func (sh *shopper) write(l *fleetcheck.List, waitRemote bool) *purchase {
	sh.seq++
	w := sh.chronicle.NewWrite(l, sh.session, waitRemote)
	id := kv.RequestID{Born: kv.TimestampOf(epoch.Add(sh.now)), Session: sh.session, Seq: sh.seq}
	return &purchase{shopper: sh, list: l, write: w, cmd: kv.Command{ID: id, Ops: w.Ops(sh.settings.padding), WaitRemote: waitRemote}}
}

func (sh *shopper) read(l *fleetcheck.List, remote bool) *purchase {
	return &purchase{shopper: sh, list: l, cmd: kv.Command{Ops: l.Read(), Remote: remote}}
}

// refresh asks a node for its map.
func (sh *shopper) refresh() {
	s := sh.site
	if s == nil || s.destroyed {
		s = pick(sh.dice, sh.cells...)
	}
	if m := s.anyMachine(); m.up() && m.process.actorLoop.fleet != nil {
		sh.fleet = m.process.actorLoop.fleet
	}
}

// A purchase is a shopper's effort to get one request answered.
type purchase struct {
	*shopper
	list  *fleetcheck.List
	write *fleetcheck.Write
	cmd   kv.Command

	deadline time.Duration
	then     func(kv.Result) // Nil once it has been called.
	tries    int
}

// begin calls then with the answer, or with Interrupted once time is up.
func (p *purchase) begin(limit time.Duration, then func(kv.Result)) {
	p.deadline, p.then = p.now+limit, then
	p.busy++
	p.try()
}

func (p *purchase) end(result kv.Result) {
	if then := p.then; then != nil {
		p.then = nil
		p.busy--
		then(result)
	}
}

func (p *purchase) try() {
	if p.now > p.deadline {
		p.end(kv.Result{Code: kv.Interrupted})
		return
	}
	p.tries++
	try := p.tries
	retry := func() {
		if p.then != nil && p.tries == try {
			p.refresh()
			p.try()
		}
	}
	p.after(p.around(200*ms, time.Second), retry)
	span, ok := spanOf(p.fleet, p.list)
	if p.cmd.Remote && span.Standby == nil {
		p.deadline = 0
	} else if ok {
		copy := span.Home
		if p.cmd.Remote {
			copy = span.Standby.Copy
		}
		p.send(copy, func() { p.after(p.around(20*ms, 300*ms), retry) })
	}
}

func (p *purchase) send(to fleet.Copy, refused func()) {
	s := p.globe.site(to.Cell)
	h, m := s.rangeAt(to.Table, p.list.Position), s.anyMachine()
	if h != nil && h.leader != 0 && !p.cmd.Remote {
		if m = p.leaders[h]; m == nil {
			m = s.machine(h.leader)
		}
	}
	delete(p.leaders, h)
	p.carry(func() {
		p.present(to, m, func(result kv.Result) {
			p.carry(func() {
				if result.Code == kv.OK && !p.cmd.Remote {
					p.leaders[h] = m
				}
				p.hear(to, result, refused)
			})
		})
	})
}

func (p *purchase) hear(from fleet.Copy, result kv.Result, refused func()) {
	switch {
	case p.then == nil:
	case result.Code == kv.OK && !p.cmd.Remote:
		if result.Clock > p.seen[from.Cell] {
			p.seen[from.Cell] = result.Clock
			p.signatures[from.Cell] = result.ClockSignature
		}
		if p.write != nil && p.write.Writer == p.session {
			p.write.Heard(&result)
		}
		p.end(result)
	case slices.Contains([]kv.Code{kv.OK, kv.TooOld, kv.Lagging, kv.NoStandby}, result.Code):
		p.end(result)
	default:
		refused()
	}
}

// carry takes a request or an answer across: never, once or twice, and perhaps
// only after a failover.
func (p *purchase) carry(arrived func()) {
	if !p.chance(p.routes.unruliness) {
		p.after(p.between(100*us, 2*ms), arrived)
	}
	if p.chance(p.routes.unruliness) {
		p.busy++
		p.after(p.around(ms, 15*time.Second), func() {
			p.busy--
			arrived()
		})
	}
}

// present hands the request to a node, if it is up, and calls then with its answer.
func (p *purchase) present(to fleet.Copy, m *machine, then func(kv.Result)) {
	if !m.up() {
		return
	}
	cmd := p.cmd
	cmd.Table, cmd.Seen = to.Table, p.seen[to.Cell]
	cmd.SeenSignature = p.signatures[to.Cell]
	restore, found := p.resolveAlias(&cmd, m)
	if !found {
		then(kv.Result{Code: kv.NotHome})
		return
	}
	m.process.actorLoop.submit(cmd, func() func(kv.Result) {
		attempt := fleetcheck.Attempt{List: p.list, Write: p.write, Copy: to, Remote: cmd.Remote, Arrived: p.now}
		p.chronicle.Arrive(attempt)
		freezes := m.fullFreezes
		return func(result kv.Result) {
			if restore != nil {
				result = restore(result)
			}
			attempt.Frozen = m.fullFreezes != freezes
			p.absorb(kv.AppendResult(nil, &result))
			p.tracef(m, "answers %s %v remote=%v in table %d -> %v epoch %d clock %d lag %v again=%v", p.list.Prefix, p.write, cmd.Remote, to.Table, result.Code, result.Epoch, result.Clock, result.Lag, result.Duplicate)
			if err := p.chronicle.Answer(attempt, p.now, &result); err != nil {
				p.failf("%v: %v", m, err)
			}
			p.count(&result)
			if result.Code == kv.OK && !cmd.Remote && m.site.longWithoutMetadata() {
				p.tally[answeredWithoutMetadata]++
			}
			if result.Code == kv.NoLease {
				m.site.leaseRefusals++
			}
			then(result)
		}
	})
}

func (p *purchase) count(result *kv.Result) {
	ok, remote := result.Code == kv.OK, p.cmd.Remote
	for what, did := range map[Happening]bool{
		homeAnswered:       ok && !remote,
		standbyAnswered:    ok && remote,
		waitedForStandby:   ok && p.cmd.WaitRemote,
		lagUnknown:         ok && result.Lag == kv.LagUnknown,
		lagLong:            ok && result.Lag > 5*time.Second,
		recalledInNewEpoch: ok && result.Duplicate && p.write.RanBefore(fleet.Epoch(result.Epoch)),
		refusedNotHome:     result.Code == kv.NotHome,
		refusedNoLease:     result.Code == kv.NoLease,
		readTooStale:       result.Code == kv.Lagging && remote,
		writerTooFarAhead:  result.Code == kv.Lagging && !remote,

		sharedHomeAnswered:    ok && !remote && p.list.Shared != "",
		sharedStandbyAnswered: ok && remote && p.list.Shared != "",
	} {
		if did {
			p.tally[what]++
		}
	}
}

// callOldHomes reads a key at both the new and the old home of each span that is failed over, for a while. Other shoppers
// often wait out a long call just then, and so an old home that still serves could go unasked.
func (ss *shoppers) callOldHomes() {
	const interval, calls = 100 * ms, 30
	type failover struct {
		span  fleet.SpanID
		epoch fleet.Epoch
	}
	sh, made := ss.newShopper(nil), map[failover]int{}
	var call func()
	call = func() {
		if !ss.running {
			return
		}
		for _, s := range ss.chronicle.Map.Spans {
			list := slices.IndexFunc(ss.open, func(l *fleetcheck.List) bool { return l.In(s) })
			for _, old := range s.RetiredCopies {
				if key := (failover{s.ID, old.Epoch}); old.Failover != 0 && list >= 0 && made[key] < calls {
					made[key]++
					sh.read(ss.open[list], false).send(s.Home, nil)
					sh.read(ss.open[list], false).send(old.Copy, nil)
				}
			}
		}
		ss.after(interval, call)
	}
	call()
}
