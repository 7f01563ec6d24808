package sim

import (
	"context"
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A controllerRun is one run of the real controller.Core, in place of controller.Runner.
// It reads and writes the map in the simulated metadata range.
type controllerRun struct {
	process *process
	term    uint64
	core    *controller.Core
	writing bool
	stepAt  time.Duration
}

func (st *controllerRun) over() bool { return st.process.member.cellController != st }

// now never steps, like the monotonic part of a real time.Time.
func (st *controllerRun) now() time.Time { return epoch.Add(st.process.site.now) }

func (st *controllerRun) open() {
	var m *cell.Map
	member, written := &st.process.member, st.process.site.latest.Version
	st.execute(nil, func(exec controller.Exec) (err error) {
		if m, err = controller.Load(context.Background(), exec); err == nil && m == nil && member.founding {
			m = member.known
			return controller.Save(context.Background(), exec, new(cell.Map), m.Since(0))
		}
		return err
	}, func(err error) {
		if err != nil {
			member.resign()
		} else if s := st.process.site; m == nil || m.Version < written {
			s.failf("%v leads the metadata range, which has lost the map of version %d", st.process.machine, written)
		} else {
			st.begin(m)
		}
	})
}

func (st *controllerRun) begin(m *cell.Map) {
	p, s := st.process, st.process.site
	s.note(controllerOpened, p.machine)
	st.core = controller.NewCore(st.now(), m, s.settings.policy, p.logger())
	s.cellControllers = append(s.cellControllers, st)
	st.stepAt = never
	st.publish()
}

func (st *controllerRun) publish() {
	p, m := st.process, st.core.Map()
	if m.Version >= p.site.latest.Version {
		p.site.latest = m
	}
	p.member.learn(m.Since(p.member.known.Version))
	st.stepSoon()
}

func (st *controllerRun) report(r controller.Report) controller.Reply {
	reply, news := st.core.Report(st.now(), r)
	if p := st.process; p.cellTime.Agreed() {
		reply.CellTime = p.cellTime.Now(p.time())
	}
	if news {
		st.stepSoon()
	}
	return reply
}

// inspect calls then with the map, if a majority confirms that it holds all that was committed before the call.
func (st *controllerRun) inspect(then func(*cell.Map)) {
	if st.over() {
		return
	}
	var stored *cell.Map
	st.execute(nil, func(exec controller.Exec) (err error) {
		stored, err = controller.Load(context.Background(), exec)
		return err
	}, func(err error) {
		if err == nil && stored != nil && st.core.Map().Version >= stored.Version {
			then(st.core.Map())
		}
	})
}

func (st *controllerRun) stepSoon() { st.stepWithin(10 * ms) }

func (st *controllerRun) stepWithin(d time.Duration) {
	s := st.process.site
	if at := s.now + d; at < st.stepAt {
		st.stepAt = at
		st.process.later(d, func() {
			if st.stepAt == at && !st.over() {
				st.stepAt = never
				st.stepWithin(s.settings.policy.ReportInterval)
				st.change(func(core *controller.Core, now time.Time) (*cell.Delta, error) { return core.Step(now), nil })
			}
		})
	}
}

type decision func(*controller.Core, time.Time) (*cell.Delta, error)

func (st *controllerRun) request(decide decision) { st.process.post(func() { st.change(decide) }) }

// change writes the delta that decide returns, if the controller is free to ask.
func (st *controllerRun) change(decide decision) {
	if st.writing || st.over() {
		return
	}
	m := st.core.Map()
	d, _ := decide(st.core, st.now())
	if st.writing = d != nil; !st.writing {
		return
	}
	st.execute(nil, func(exec controller.Exec) error { return controller.Save(context.Background(), exec, m, d) }, func(err error) {
		if st.writing = false; err == nil {
			st.core.Commit(st.now(), d)
			st.publish()
		} else if errors.Is(err, controller.ErrDeposed) {
			st.process.member.resign()
		}
	})
}

// execute runs code that blocks on commands, without a goroutine: it runs it
// from the start after each answer, with the answers so far.
func (st *controllerRun) execute(answers []kv.Result, script func(controller.Exec) error, then func(error)) {
	var next *kv.Command
	left := answers
	err := script(func(_ context.Context, command kv.Command) (answer kv.Result) {
		if len(left) == 0 {
			next = &command
			return kv.Result{Code: kv.Interrupted}
		}
		answer, left = left[0], left[1:]
		return answer
	})
	if next == nil {
		then(err)
		return
	}
	st.process.submit(*next, next.Position(), func() caller {
		return func(result *kv.Result) {
			answers := append(answers, cellcheck.Copy(result))
			st.process.post(func() {
				if !st.over() {
					st.execute(answers, script, then)
				}
			})
		}
	})
}
