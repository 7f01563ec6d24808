package sim

import (
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// clients put load on a cell. No cut stops them, so every side of one has some.
type clients struct {
	site     *site
	ledger   cellcheck.Ledger
	workload workload
	watched  []*request // Writes that may yet be acknowledged.
	sessions uint64
	running  bool
}

// A client sends one request at a time, to the node that last answered for its
// keys, however stale that route has become.
type client struct {
	*clients
	session, seq uint64
	skew         time.Duration // Of its wall clock.
	routes       map[cellcheck.Family]*machine
}

func newClients(s *site) *clients { return &clients{site: s, workload: newWorkload(s)} }

func (cs *clients) newClient() *client {
	cs.sessions++
	return &client{clients: cs, session: cs.sessions, routes: map[cellcheck.Family]*machine{}}
}

func (cs *clients) start() {
	cs.running = true
	for range cs.site.settings.clients {
		cs.newClient().work(cs.workload.next)
	}
	cs.newClient().work(cs.workload.nextTTLChange)
}

// request opens a request, with an ID if it writes.
func (c *client) request(family cellcheck.Family, ops ...kv.Op) *request {
	command := kv.Command{Table: family.Table, Ops: ops}
	if command.Writes() {
		c.seq++
		command.ID = kv.RequestID{Born: c.site.trueDate().Add(c.skew), Session: c.session, Seq: c.seq}
		if c.site.settings.ownIDs {
			command.ID.Born = 0
		}
	}
	r := c.open(command)
	r.wrongClock = c.skew != 0
	return r
}

// work sends the commands that next makes up, one after another.
func (c *client) work(next func() (cellcheck.Family, []kv.Op)) {
	s := c.site
	s.after(s.between(0, 40*ms), func() {
		if c.running {
			family, ops := next()
			e := &errand{client: c, family: family, request: c.request(family, ops...), then: func(kv.Result) { c.work(next) }}
			e.deadline = s.now + s.around(50*ms, 4*time.Second)
			e.try()
		}
	})
}

// challenge follows a change of leader. It writes at the new one, and the moment
// that is acknowledged it reads at the old one, which may not have heard. Left
// to chance, a write usually gets there first and shows it that it is deposed.
func (cs *clients) challenge(bounds keyspace.Bounds, former, latest cell.NodeID) {
	s := cs.site
	if !cs.running || former == 0 || former == latest || bounds.Table == cell.GroupTable || !cs.workload.canAddress(bounds) {
		return
	}
	c, family := cs.newClient(), cs.workload.within(bounds)
	cs.present(c.request(family, cs.workload.put(family, cellcheck.Second)), s.machine(latest), func(result kv.Result) {
		if result.Code == kv.OK {
			cs.carry(func() { cs.present(c.request(family, scan(family)), s.machine(former), func(kv.Result) {}) })
		}
	})
}

// An errand is a client's effort to get one request answered.
type errand struct {
	*client
	family   cellcheck.Family
	request  *request
	deadline time.Duration
	then     func(kv.Result) // Interrupted, if the client gives up.
	tries    int
	over     bool
}

func (e *errand) try() {
	s := e.site
	if s.now > e.deadline {
		e.end(kv.Result{Code: kv.Interrupted})
		return
	}
	to := e.route()
	e.tries++
	try := e.tries
	retry := func() {
		if !e.over && e.tries == try {
			delete(e.routes, e.family)
			e.try()
		}
	}
	s.after(s.around(30*ms, 400*ms), retry)
	e.carry(func() {
		e.present(e.request, to, func(result kv.Result) { e.carry(func() { e.hear(to, result, retry) }) })
	})
}

func (e *errand) hear(from *machine, result kv.Result, retry func()) {
	switch {
	case e.over:
	case result.Code.Outcome() == kv.Answered:
		e.routes[e.family] = from
		e.workload.learn(e.request.Command.Ops, result)
		e.end(result)
	case result.Code == kv.TooOld:
		e.end(result)
	default:
		e.site.after(e.site.around(ms, 60*ms), retry)
	}
}

func (e *errand) end(result kv.Result) {
	e.over = true
	e.then(result)
}

// route returns the node that answered last time, or else a guess.
func (e *errand) route() *machine {
	s := e.site
	h := s.ranges.at(e.family.Table, e.request.position)
	switch {
	case e.routes[e.family] != nil:
		return e.routes[e.family]
	case h == nil || h.leader == 0 || s.chance(0.25):
		return s.anyMachine()
	}
	return s.machine(h.leader)
}

// carry takes a request or an answer across the network: never, once or twice,
// and perhaps after its retry record has gone.
func (cs *clients) carry(arrived func()) {
	s, unruliness := cs.site, 2*cs.site.network.unruliness
	if !s.chance(unruliness) {
		s.after(s.network.delay(), arrived)
	}
	if s.chance(2 * unruliness) {
		s.after(s.around(ms, 3*retryWindow), arrived)
	}
}
