package eval_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// newColdHome returns a home that has restarted with one write in its backlog.
func newColdHome(t *testing.T, followers ...keyspace.TableID) copyRig {
	r := newHome(t, followers...)
	r.write("k", "v")
	r.elect()
	r.leader.SetCold(true)
	return r
}

// compare sends the two pulls with which a follower opens a cold range.
func (r copyRig) compare(p eval.Pull) eval.Pulled {
	p.CompareOnly = true
	first, _ := r.pull(p)
	p.Leadership = first.Leadership
	second, _ := r.pull(p)
	return second
}

func (r copyRig) closure(followers ...keyspace.TableID) eval.Closure {
	return r.assign(homeIn(1, 1), followers...).Closure
}

// Any of these pulls may have been on its way since before a restore, and so not show how far the standby has come.
func TestOnlyAComparisonThatNamesItsLeaderOpensAColdHome(t *testing.T) {
	r := newColdHome(t, standbyCopy)
	first, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	for _, late := range []eval.Pull{{CompareOnly: true}, {CompareOnly: true, Leadership: first.Leadership + 1}, {Close: true, Leadership: first.Leadership}} {
		late.Follower = standbyCopy
		if answer, values := r.pull(late); !answer.Uncompared || answer.Sent != 0 || len(values) > 0 || r.closure(standbyCopy).Follower == 0 {
			t.Errorf("%+v was answered with %+v and %q", late, answer, values)
		}
	}
	r.compare(eval.Pull{Follower: standbyCopy})
	r.keptBy(1, tables{standbyCopy}, tables{})
	if _, values := r.pull(eval.Pull{Follower: standbyCopy, Close: true}); len(values) != 1 || r.closure(standbyCopy).Follower != 0 {
		t.Errorf("after a comparison it sent %q, and waits for %+v", values, r.closure(standbyCopy))
	}
}

func TestNoCopyIsMadeFromAHomeThatMayBeBehindItsStandby(t *testing.T) {
	for name, standby := range map[string]*eval.Pull{"silent": nil, "ahead": {Follower: standbyCopy, After: start}} {
		r := newColdHome(t, standbyCopy, incomingCopy)
		if standby != nil {
			r.compare(*standby)
		}
		r.compare(eval.Pull{Follower: incomingCopy})
		r.keptBy(1, tables{standbyCopy, incomingCopy}, tables{})
		for _, page := range []*eval.PageRequest{nil, {}} {
			if answer, values := r.pull(eval.Pull{Follower: incomingCopy, Close: true, Page: page}); answer.Ready || len(values) > 0 {
				t.Errorf("with a standby that is %s, it sent %q", name, values)
			}
		}
	}
}

func TestAHomeThatIsBehindOpensOnlyIfItsStandbyFindsNoWriteLost(t *testing.T) {
	r := newColdHome(t, standbyCopy)
	r.compare(eval.Pull{Follower: standbyCopy, After: start})
	r.pull(eval.Pull{Follower: standbyCopy, After: start, CompareOnly: true, Harmless: true}) // It names no leader.
	r.leader.SetCold(false)
	if !r.leader.Closed() || !r.closure(standbyCopy).Behind {
		t.Fatal("it is open")
	}
	answer := r.compare(eval.Pull{Follower: standbyCopy, After: start, Harmless: true})
	r.elect()
	if r.leader.Closed() || !answer.Ahead {
		t.Errorf("closed: %v; the stream was told %+v", r.leader.Closed(), answer)
	}
}
