package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/server/actorhost"
)

const secret = "signs the tasks' tokens"

// jobs connects a new process to its machine's runner, if the world has jobs.
func (d *actorLoop) jobs() *actorhost.Jobs {
	m := d.process.machine
	if m.site.owners == nil {
		return nil
	}
	if m.runner == nil {
		m.runner = m.site.owners.floor.NewMachine(m.String(), m.drift)
	}
	m.runner.Boot()
	m.runner.OnNews(d.checkIn)
	return &actorhost.Jobs{
		Node: m.String(), NodeID: m.id, Token: func(c fence.Claims, _ int) string { return c.Token(secret) }, Runner: m.runner, Cell: d,
		Policy:     func() job.Policy { return m.site.owners.policy },
		PostToHost: d.post, PostToSchedulers: func(event func(*actorhost.Schedulers)) { d.post(func() { event(d.schedulers) }) },
	}
}

func (d *actorLoop) checkIn() { d.post(func() { d.actorHost.CheckIn() }) }

func (d *actorLoop) Members() *cell.Map { return d.process.member.known }

func (d *actorLoop) Nudge(n cell.Node) {
	if to := d.process.site.machine(n.ID).process; to != nil && to.actorLoop != nil {
		to.site.network.call(d.process, to, to.actorLoop.checkIn)
	}
}

// submitFenced stands where package node's taskGuard does.
func (d *actorLoop) submitFenced(holder fence.Holder, cmd kv.Command, then caller) {
	p := d.process
	d.post(func() {
		d.actorHost.Permit(holder, func(held *fence.Permit) {
			fence := func() kv.Code { return held.Check(p.cellTime.LeaseTime(p.time())) }
			p.post(func() {
				p.host.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: then, Fence: fence})
			})
		})
	})
}

// An overseer is the floor's view of the world.
type overseer struct{ w *world }

func (o overseer) Now() time.Duration                { return o.w.now }
func (o overseer) After(d time.Duration, f func())   { o.w.after(d, f) }
func (o overseer) Failf(format string, args ...any)  { o.w.failf(format, args...) }
func (o overseer) Tracef(format string, args ...any) { o.w.tracef(nil, format, args...) }
func (o overseer) Note(event jobcheck.Event)         { o.w.tally[Happening(event)]++ }

// Write is stopped by no cut, and now and then outlives its task's lease.
func (o overseer) Write(in *jobcheck.Instance) {
	w, delay := o.w, o.w.between(100*us, 2*ms)
	if w.chance(0.05) {
		delay = w.around(100*ms, 20*time.Second)
	}
	claims, ok := fence.Verify(in.Token, secret)
	if !ok {
		w.failf("%v has the token %q", in, in.Token)
	}
	w.after(delay, func() {
		cmd := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: fmt.Appendf(nil, "{task %v}", in.Task), Value: fmt.Append(nil, in.Epoch)}}}
		s, table := w.owners.storeOf(cmd.Position())
		m, arrived := s.leaderOf(s.rangeAt(table, cmd.Position())), w.now
		if cmd.Table = table; m.up() {
			m.process.actorLoop.submitFenced(claims.Holder, cmd, func(result *kv.Result) {
				w.absorb(kv.AppendResult(nil, result))
				w.tracef(m, "answers a write of %v -> %v", in, result.Code)
				w.owners.floor.Answered(in, arrived, result)
			})
		}
	})
}

// storeOf returns the home of a position in the default table.
func (o *owners) storeOf(p keyspace.Position) (*site, keyspace.TableID) {
	g := o.founded[0].globe
	if g == nil {
		return o.founded[0], o.founded[0].latest.Tables[0].ID
	}
	spans := g.chronicle.Map.Spans
	home := spans[slices.IndexFunc(spans, func(s fleet.Span) bool { return s.Table == plainTable.Name && s.First <= p && p <= s.Last })].Home
	return g.site(home.Cell), home.Table
}
