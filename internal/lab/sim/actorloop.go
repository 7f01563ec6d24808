package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/server/actorhost"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// An actorLoop is the shell of a process's actor host. It stands where package node's
// actorLoop does, and is nil in a cell that stands alone and has no jobs.
type actorLoop struct {
	process    *process
	actorHost  *actorhost.Host
	receivers  *actorhost.Receivers
	schedulers *actorhost.Schedulers // Nil if there are no jobs.
	fleet      *fleet.Map
	aliases    *fleet.Aliases
	stirred    bool // The actor host is due to run.
	alarm      time.Duration
}

var _ actorhost.Node = (*actorLoop)(nil)

// newActorLoop also completes the configuration of the process's host.
func newActorLoop(p *process, config *multiraft.Config) *actorLoop {
	s, d := p.site, &actorLoop{process: p, stirred: true}
	if s.globe == nil && s.owners == nil {
		return nil
	}
	actors := actorhost.Config{
		Cell: s.name, Region: s.region, CellID: s.latest.CellID, Origin: p.machine.reading(p.started), World: newRangeClient(s, p), Node: d,
		Rand: s.Rand, Logger: p.logger(), StreamInterval: 100 * ms, Pace: fleetPace, Alone: s.globe == nil, Jobs: d.jobs(),
		StreamMemory:     s.settings.limits.streamMemory,
		StreamThresholds: s.streamThresholds,
		BackfillRate:     s.settings.limits.backfillRate,
		Skipped:          func() time.Duration { return p.cellTime.Skipped(p.time()) },
		Missed:           p.cellTime.Missed,
		HasCellTime:      p.cellTime.Known,
		CellTime:         &p.cellTime,
		SavedMap:         p.machine.drive.fleetMap,
		Headroom:         d.headroom,
	}
	hurry := func() { d.post(func() { d.actorHost.Hurry(nil) }) }
	d.actorHost, d.receivers = actorhost.New(actors), actorhost.NewReceivers(actors, hurry)
	if actors.Jobs != nil {
		d.schedulers = actorhost.NewSchedulers(actors)
	}
	if s.globe == nil {
		return d
	}
	config.InFleet = true
	config.BacklogSize, config.RetryWindow = s.globe.settings.backlog, s.globe.settings.retryWindow
	config.LeaseWanted = hurry
	config.RoleWanted = func(bounds keyspace.Bounds) { d.post(func() { d.actorHost.AskForRole(bounds) }) }
	config.WakeStreams = func(bounds keyspace.Bounds) { d.post(func() { d.receivers.WakeStreams(bounds) }) }
	return d
}

// post has f run in a turn, and the actor host after it.
func (d *actorLoop) post(f func()) {
	d.process.post(func() {
		f()
		d.stirred = true
	})
}

// turn follows each of the host's.
func (d *actorLoop) turn(changed bool) {
	if d == nil || !d.stirred && !changed {
		return
	}
	p := d.process
	if changed {
		led := p.host.Led()
		d.post(func() {
			d.actorHost.Lead(led)
			d.receivers.Lead(led)
			if d.schedulers != nil {
				d.schedulers.Lead(led)
			}
		})
	}
	d.stirred = false
	reading := p.time()
	now := eval.Time{Wall: p.cellTime.Now(reading), Mono: reading.Mono}
	wake := min(d.actorHost.Run(now), d.receivers.Run(now))
	if d.schedulers != nil {
		wake = min(wake, d.schedulers.Run(now))
	}
	wait := p.machine.trueTime(min(wake-now.Mono, time.Minute))
	if at := p.site.now + wait; d.alarm <= p.site.now || at < d.alarm {
		d.alarm = at
		p.site.after(wait, func() {
			if d.alarm == at {
				d.post(func() {})
			}
		})
	}
}

func (d *actorLoop) close() {
	if d != nil {
		d.actorHost.Close()
		d.receivers.Close()
		if d.schedulers != nil {
			d.schedulers.Close()
		}
	}
}

// submit hands a command to the actor host or the host, whichever it is for.
// Arriving is called as it gets there, and returns what to do with the answer.
func (d *actorLoop) submit(cmd kv.Command, arriving func() func(kv.Result)) {
	if actorhost.Handles(&cmd) {
		serve := d.actorHost.Serve
		if actorhost.IsForReceivers(&cmd) {
			serve = d.receivers.Serve
		} else if d.schedulers != nil && actorhost.IsForSchedulers(d.process.site.name, &cmd) {
			serve = d.schedulers.Serve
		}
		d.post(func() { serve(cmd, arriving()) })
		return
	}
	d.process.submit(cmd, cmd.Position(), func() caller {
		then := arriving()
		watch := d.process.site.conversions.watchPull(d.process, &cmd)
		return func(answer *kv.Result) {
			result := cellcheck.Copy(answer)
			watch(result)
			then(result)
		}
	})
}

// Hold repeats its request until the controller has nothing more to change.
func (d *actorLoop) Hold(serial uint64, holdings []fleet.Holding, done func(error)) {
	d.process.site.after(5*ms, func() {
		d.post(func() {
			st, more, err := d.process.member.cellController, true, error(nil)
			if st == nil || st.core == nil {
				done(errors.New("no controller runs here"))
				return
			}
			st.change(func(core *controller.Core, now time.Time) (delta *cell.Delta, _ error) {
				delta, err = core.Hold(now, serial, holdings)
				more = delta != nil
				return delta, err
			})
			if more && err == nil {
				d.Hold(serial, holdings, done)
			} else {
				done(err)
			}
		})
	})
}

func (d *actorLoop) Roster() (addrs []string, nodes int) {
	m := d.process.member.known
	for _, id := range m.Group().Members() {
		addrs = append(addrs, d.process.site.machine(id.Node()).String())
	}
	slices.Sort(addrs)
	return addrs, len(m.Nodes)
}

func (d *actorLoop) CellMap() *cell.Map { return d.process.member.known }

func (d *actorLoop) TrustEpoch() cell.TrustEpoch { return d.process.member.known.Group().TrustEpoch }

// Boots adds the node to each, since a machine here only counts its own.
func (d *actorLoop) Boots() (self cell.Boot, all []cell.Boot) {
	for _, n := range d.process.member.known.Nodes {
		all = append(all, cell.Boot(n.ID)<<16|n.Boot)
	}
	return cell.Boot(d.process.machine.id)<<16 | cell.Boot(d.process.boot), all
}

// Voters numbers the runs as Boots does.
func (d *actorLoop) Voters(done func([]directory.Voter)) {
	p := d.process
	var voters []directory.Voter
	for _, id := range p.member.known.Group().Voters() {
		node := id.Node()
		voter := directory.Voter{Silent: p.host.IsSilent(node), Trust: p.host.TrustOf(node)}
		if node == p.machine.id {
			voter.Boot, _ = d.Boots()
		} else if l := p.site.network.link(p.site.machine(node), p.machine); l.reader == p {
			voter.Boot = cell.Boot(node)<<16 | cell.Boot(l.heardRun)
		}
		voters = append(voters, voter)
	}
	done(voters)
}

func (d *actorLoop) StreamRanges() []keyspace.Bounds {
	return d.process.member.known.RangesOn(d.process.machine.id, fleet.StreamTable)
}

func (d *actorLoop) SetMap(m *fleet.Map) {
	d.fleet, d.aliases = m, m.Aliases(d.process.site.name)
	d.process.post(func() { d.process.host.SetAdopted(m.Adopted(d.process.site.name)) })
	if s := d.process.site; s == s.globe.directory {
		s.stored = s.stored.Merge(m) // The directory calls SetMap once it has stored a map, and never SaveMap.
	}
}

// SaveMap is also how the checker learns what a cell has stored. The copy on disk follows later.
func (d *actorLoop) SaveMap(m *fleet.Map) {
	p, s := d.process, d.process.site
	s.stored = s.stored.Merge(m)
	s.globe.learn(m)
	p.later(s.settings.policy.ReportInterval, func() { p.machine.drive.fleetMap = m })
}

func (d *actorLoop) FollowMap(serial uint64, m *fleet.Map) {
	d.post(func() { d.receivers.Follow(serial, m) })
}

func (d *actorLoop) LeasedRanges(done func([]fleet.LeasedRange)) {
	d.post(func() { done(d.process.host.LeasedRanges()) })
}

func (d *actorLoop) JudgeTime(round celltime.Round) {
	for i := range round.Answers {
		round.Answers[i].Steady = round.Answers[i].Steady && !d.process.machine.site.unwitnessed
	}
	d.process.post(func() { d.process.host.JudgeTime(round) })
}

func (d *actorLoop) SetWaits(waits []fleet.Wait) {
	d.process.post(func() { d.process.host.SetWaits(waits) })
}

func (d *actorLoop) SetLeases(leases fleet.Leases) {
	d.process.post(func() { d.process.host.SetLeases(leases) })
}
