package fence

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

var holder = Holder{Cell: "east", Task: job.TaskID{Job: "report", Index: 7}, Epoch: 1}

// A rig is one node's Keeper, and a scheduler whose clock runs 10% fast.
type rig struct {
	*actortest.World
	keeper    *Keeper
	east      *actortest.Cell
	ledger    *Ledger
	epoch     job.LeaseEpoch // Of every task's present lease.
	questions int
}

func newRig(t *testing.T) *rig {
	r := &rig{World: actortest.New(), ledger: NewLedger(0), epoch: 1}
	t.Cleanup(r.Close)
	r.east = &actortest.Cell{Methods: actor.Methods{Method: actor.Typed(r.answer)}}
	r.Cells["east"], r.keeper = r.east, NewKeeper(r.Root)
	return r
}

func (r *rig) schedulerNow() time.Duration { return r.Now() + r.Now()/10 }

func (r *rig) answer(_ *actor.Task, holders []Holder) (answers []Answer, _ error) {
	r.questions++
	for _, h := range holders {
		if h.Epoch == r.epoch {
			answers = append(answers, r.ledger.Give(h.Task, time.Hour, r.schedulerNow()))
		} else {
			answers = append(answers, Answer{Superseded: true})
		}
	}
	return answers, nil
}

func (r *rig) get(h Holder) (p *Permit) {
	r.Do(func(t *actor.Task) { p = r.keeper.Get(t, h) })
	return p
}

// write uses a permit ten times a second, and fails unless it always gets one code.
func (r *rig) write(t *testing.T, p *Permit, d time.Duration, want kv.Code) {
	t.Helper()
	for end := r.Now() + d; r.Now() < end; r.Pass(100 * time.Millisecond) {
		if got := p.Check(r.Now()); got != want {
			t.Fatalf("at %v: got %v, want %v", r.Now(), got, want)
		}
	}
}

func TestAnElectionStallsNoWrite(t *testing.T) {
	r := newRig(t)
	p := r.get(holder)
	for i := range 10 {
		r.write(t, p, 3*time.Second+time.Duration(i)*100*time.Millisecond, kv.OK)
		r.east.Down = true
		r.write(t, p, 1500*time.Millisecond, kv.OK)
		r.east.Down = false
	}
}

func TestWritesAreRefusedAtOnceWhileTheSchedulerIsDown(t *testing.T) {
	r := newRig(t)
	p := r.get(holder)
	r.east.Down = true
	r.Pass(Term)
	r.write(t, p, time.Second, kv.NoPermit)
	if before := r.Now(); r.get(holder) != p || r.Now() != before {
		t.Errorf("a write waited for %v", r.Now()-before)
	}
	r.east.Down = false
	r.Pass(askTimeout + 2*retryEvery)
	r.write(t, p, time.Second, kv.OK)

	r.epoch++
	r.Pass(renewEvery + retryEvery)
	asked := r.questions
	if r.write(t, p, 5*time.Second, kv.Superseded); r.questions != asked {
		t.Errorf("it asked %d more times about a lease that has ended", r.questions-asked)
	}
}

func TestOneQuestionRenewsAllOfACellsPermits(t *testing.T) {
	r := newRig(t)
	for i := range 20 {
		r.get(Holder{Cell: "east", Task: job.TaskID{Job: "many", Index: i}, Epoch: 1})
		r.Pass(70 * time.Millisecond)
	}
	r.questions = 0
	if r.Pass(5 * renewEvery); r.questions > 5 {
		t.Errorf("%d questions in 5 rounds", r.questions)
	}
	if r.Pass(keepFor); len(r.keeper.permits)+len(r.keeper.cellPermits) > 0 {
		t.Errorf("%d idle permits are kept", len(r.keeper.permits))
	}
	r.write(t, r.get(holder), time.Second, kv.OK)
}

func TestPermitsAreBounded(t *testing.T) {
	r := newRig(t)
	r.Do(func(*actor.Task) {
		for i := range maxPermits {
			r.keeper.add(&Permit{holder: Holder{Cell: "east", Task: job.TaskID{Index: i}}})
		}
	})
	r.write(t, r.get(holder), time.Second, kv.NoPermit)
	r.Pass(keepFor + renewEvery)
	r.write(t, r.get(holder), time.Second, kv.OK)
}

// The lease ends at any moment, the node never hears of it, and the scheduler may
// be replaced by one that remembers nothing.
func TestNoPermitIsLeftWhenATaskIsGrantedAgain(t *testing.T) {
	for seed := range uint64(200) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		r.east.Delay = time.Duration(random.Int64N(int64(askTimeout / 2)))
		p := r.get(holder)
		r.write(t, p, time.Duration(random.Int64N(int64(8*time.Second))), kv.OK)
		if r.epoch, r.east.Down = 2, true; seed%2 == 0 {
			r.ledger = NewLedger(r.schedulerNow())
		}
		for r.ledger.Outstanding(holder.Task, r.schedulerNow()) > 0 {
			r.Pass(5 * time.Millisecond)
		}
		if p.Check(r.Now()) == kv.OK {
			t.Fatalf("seed %d: the old lease can write at %v", seed, r.Now())
		}
	}
}

func TestATaskThatNeverWroteWaitsForNothing(t *testing.T) {
	l := NewLedger(0)
	l.Give(holder.Task, time.Hour, Wait)
	if wait := l.Outstanding(job.TaskID{Job: "quiet"}, Wait); wait != 0 {
		t.Errorf("it waits for %v", wait)
	}
}

func TestOnlyTheFleetCanMakeAToken(t *testing.T) {
	claims := Claims{Holder: holder, Delegation: job.Delegation{Tables: job.TableAccess{Read: []string{"prices"}}}}
	token := claims.Token("secret")
	if got, ok := Verify(token, "secret"); !ok || !reflect.DeepEqual(got, claims) || !IsToken(token) {
		t.Fatalf("got %+v, %v", got, ok)
	}
	later := claims
	later.Epoch++
	body, signature := later.Token("guess"), token[strings.LastIndex(token, "."):]
	for _, forged := range []string{
		claims.Token(""), body, body[:strings.LastIndex(body, ".")] + signature,
		token + "x", token[:len(token)-1], token[len(tokenPrefix):], tokenPrefix, "",
	} {
		if _, ok := Verify(forged, "secret"); ok {
			t.Errorf("%q passed", forged)
		}
	}
}

func TestAPermitEndsWhenItsNodeFindsThatItStoodStill(t *testing.T) {
	r := newRig(t)
	p := r.get(holder)
	r.SetSkipped(Wait)
	if got := p.Check(r.Root.LeaseNow()); got != kv.NoPermit {
		t.Errorf("a permit from before the freeze gives %v", got)
	}
	if got := r.get(holder).Check(r.Root.LeaseNow()); got != kv.OK {
		t.Errorf("a permit that was asked for afterwards gives %v", got)
	}
}
