package jobcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A rig is two machines, under a test that plays the scheduler.
type rig struct {
	*Floor
	now     time.Duration
	agenda  map[time.Duration][]func()
	failure string
	a, b    *Machine
}

const step = 10 * time.Millisecond

func newRig() *rig {
	r := &rig{agenda: map[time.Duration][]func(){}}
	r.Floor = New(r, rand.New(rand.NewPCG(1, 2)))
	r.a, r.b = r.NewMachine("a", 0), r.NewMachine("b", 0.1)
	r.a.Boot()
	r.b.Boot()
	return r
}

func (r *rig) Now() time.Duration               { return r.now }
func (r *rig) Failf(format string, args ...any) { r.failure += fmt.Sprintf(format, args...) }
func (r *rig) Tracef(string, ...any)            {}
func (r *rig) Note(Event)                       {}
func (r *rig) Write(*Instance)                  {}

func (r *rig) After(d time.Duration, f func()) {
	at := (r.now + d + step - 1).Truncate(step)
	r.agenda[at] = append(r.agenda[at], f)
}

func (r *rig) wait(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += step
		for _, f := range r.agenda[r.now] {
			f()
		}
	}
}

func (r *rig) order(pool string, lasts time.Duration) *Order {
	return r.NewOrder(job.Spec{Name: pool, Kind: job.Batch, Count: 1, Pool: pool}, Work{Lasts: lasts})
}

// grant gives a machine the first task of some orders, and a second in which to start.
func (r *rig) grant(m *Machine, epoch job.LeaseEpoch, orders ...*Order) *Instance {
	var leases []job.Lease
	for _, o := range orders {
		a := job.Assignment{Task: job.TaskID{Job: o.Spec.Name}, Epoch: epoch, Boot: m.boot, Spec: o.Spec.Template}
		a.Token = func() string { return "" }
		leases = append(leases, job.Lease{Assignment: a, Until: m.Now() + job.LeaseTerm})
	}
	m.Assign(leases)
	r.wait(time.Second)
	return r.all[len(r.all)-1]
}

func version(v kv.Version) *kv.Result { return &kv.Result{Items: []kv.Item{{Version: v}}} }

func statusOf(o *Order, state adminapi.JobState, firstEpoch job.LeaseEpoch) adminapi.JobStatus {
	return adminapi.JobStatus{JobSummary: adminapi.JobSummary{State: state, FirstEpoch: firstEpoch, Ended: time.Unix(1, 0)}, Spec: o.Spec}
}

func TestEachCheckCanFail(t *testing.T) {
	for symptom, mistake := range map[string]func(*rig, *Order){
		"two instances": func(r *rig, o *Order) {
			r.a.Abandon()
			r.wait(job.LeaseTerm - 3*time.Second)
			r.grant(r.b, 6, o)
		},
		"an epoch is repeated":   func(r *rig, o *Order) { r.a.Freeze(true); r.grant(r.b, 5, o) },
		"an epoch has gone back": func(r *rig, o *Order) { r.a.CutPower(); r.grant(r.b, 4, o) },
		"two pools":              func(r *rig, o *Order) { r.grant(r.a, 5, o, r.order(cell.PoolCheckout, 0)) },
		"an old lease wrote: ": func(r *rig, o *Order) {
			r.a.Freeze(true)
			r.grant(r.b, 6, o)
			r.Answered(r.all[0], r.now, version(1))
		},
		"an old lease wrote last": func(r *rig, o *Order) {
			r.a.CutPower()
			r.Answered(r.grant(r.b, 6, o), r.now, version(1))
			r.Answered(r.all[0], 0, version(2))
		},
		"is dropped":        func(_ *rig, o *Order) { o.Seen(adminapi.JobStatus{}, &adminapi.Error{Code: adminapi.CodeUnknownJob}) },
		"has not succeeded": func(_ *rig, o *Order) { o.Seen(statusOf(o, adminapi.Succeeded, 1), nil) },
		"has not stopped":   func(_ *rig, o *Order) { o.Seen(statusOf(o, adminapi.Stopped, 1), nil) },
		"has not failed":    func(r *rig, o *Order) { r.a.CutPower(); o.Seen(statusOf(o, adminapi.Failed, 1), nil) },
		"another job": func(_ *rig, o *Order) {
			o.Seen(statusOf(o, adminapi.Running, 1), nil)
			o.Seen(statusOf(o, adminapi.Running, 2), nil)
		},
		"runs twice": func(r *rig, o *Order) {
			r.a.CutPower()
			o.Stopped = true
			o.Seen(statusOf(o, adminapi.Stopped, 1), nil)
			r.grant(r.b, 6, o)
		},
	} {
		r := newRig()
		o := r.order(cell.PoolBatch, time.Hour)
		r.grant(r.a, 5, o)
		if mistake(r, o); !strings.Contains(r.failure, symptom) {
			t.Errorf("wanted %q, and got %q", symptom, r.failure)
		}
	}
}

func TestATaskOutlivesItsNodeButNotItsLease(t *testing.T) {
	r := newRig()
	o := r.order(cell.PoolBatch, 0)
	in := r.grant(r.a, 1, o)
	r.a.Abandon()
	r.wait(8 * time.Second)
	r.a.Boot()
	if !slices.ContainsFunc(r.a.Reports(), func(report job.Report) bool { return report.State == job.Running }) {
		t.Fatal("it was not adopted")
	}
	r.grant(r.a, 1, o)
	r.a.Freeze(false)
	if r.wait(time.Minute); in.Outcome != "" {
		t.Fatal("a frozen machine killed it")
	}
	r.a.Thaw()
	if r.grant(r.a, 1, o); in.Outcome != job.Lost || r.Begun() != 1 {
		t.Errorf("its lease was revived: %v", r.all)
	}
}
