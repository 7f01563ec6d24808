package eval_test

import (
	"fmt"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A formerRig is a home that drops followers, and is then given a role from a directory of a later era.
type formerRig struct {
	copyRig
	revision fleet.Revision
	lastCopy keyspace.TableID
}

func newFormerRig(t *testing.T, own keyspace.TableID) *formerRig {
	r := &formerRig{copyRig: newCopyRig(t), lastCopy: incomingCopy}
	r.state.Range.Bounds = keyspace.Whole(own)
	r.elect()
	return r
}

func (r *formerRig) send(c eval.Control, answer any) {
	_, err := eval.ParseAnswer(r.batch(c.Command(r.state.Range.Bounds, nil))[0], answer)
	r.must(err)
}

// give gives the range a role, whose followers were all added in one revision.
func (r *formerRig) give(revision, added fleet.Revision, followers [2]keyspace.TableID) {
	r.revision = revision
	r.send(eval.Control{Assign: &eval.Assign{
		Bounds: r.state.Range.Bounds, Role: eval.Role{Epoch: 1, Revision: revision, Mode: eval.Home},
		Followers: followers, Added: [2]fleet.Revision{added, added},
	}}, new(eval.Assigned))
}

func (r *formerRig) follow(followers [2]keyspace.TableID) {
	r.give(r.revision+1, r.revision+1, followers)
}

func (r *formerRig) pullAfter(follower keyspace.TableID, after kv.Timestamp) (answer eval.Pulled) {
	p := &eval.Pull{Bounds: r.state.Range.Bounds, Epoch: 1, Follower: follower, After: after, Limit: 1 << 20, Close: true}
	r.send(eval.Control{Pull: p}, &answer)
	return answer
}

// feed returns how far it has answered a follower.
func (r *formerRig) feed(follower keyspace.TableID) kv.Timestamp {
	r.write("k", "v")
	return r.pullAfter(follower, 0).To
}

// dropMore adds standbys, and drops each after calling meanwhile.
func (r *formerRig) dropMore(count int, meanwhile func(keyspace.TableID)) {
	for range count {
		r.lastCopy++
		r.follow([2]keyspace.TableID{r.lastCopy})
		meanwhile(r.lastCopy)
		r.follow([2]keyspace.TableID{})
	}
}

// forEachHistory runs a test on a home that has answered standbyCopy up to sent, and has dropped it and then others.
func forEachHistory(t *testing.T, test func(t *testing.T, r *formerRig, place int, sent kv.Timestamp)) {
	for kind, own := range map[string]keyspace.TableID{"table": ownCopy, "jobs": fleet.FirstSystemCopy + ownCopy} {
		for place, part := range []string{"standby", "incoming"} {
			for _, drops := range []int{0, len(eval.Former{}), 5 * len(eval.Former{})} {
				for _, answered := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s/%s/%d more drops/answered=%v", kind, part, drops, answered), func(t *testing.T) {
						r := newFormerRig(t, own)
						r.follow(inPlace(place, standbyCopy))
						sent := r.feed(standbyCopy)
						r.follow([2]keyspace.TableID{})
						r.dropMore(drops, func(follower keyspace.TableID) {
							if answered {
								r.feed(follower)
							}
						})
						r.write("k", "v")
						r.elect()
						test(t, r, place, sent)
					})
				}
			}
		}
	}
}

func inPlace(place int, follower keyspace.TableID) (followers [2]keyspace.TableID) {
	followers[place] = follower
	return followers
}

func TestAFormerFollowerThatReturnsIsStaleAndNotAhead(t *testing.T) {
	forEachHistory(t, func(t *testing.T, r *formerRig, place int, sent kv.Timestamp) {
		r.give((r.revision + 10).In(1), 1, inPlace(place, standbyCopy))
		if answer := r.pullAfter(standbyCopy, sent); !answer.Lost || answer.Ahead || answer.Inherited < sent {
			t.Errorf("a follower at %d was answered with %+v", sent, answer)
		}
	})
}

func TestAFormerFollowerThatReturnsWithLaterWritesIsAhead(t *testing.T) {
	forEachHistory(t, func(t *testing.T, r *formerRig, place int, _ kv.Timestamp) {
		later := r.state.Meta.Clock
		r.write("k", "v")
		r.elect()
		r.give(r.revision.In(1), 1, inPlace(place, standbyCopy))
		if answer := r.pullAfter(standbyCopy, later); !answer.Ahead {
			t.Errorf("a follower at %d was answered with %+v", later, answer)
		}
	})
}

// The clocks may have been set back, so even an early timestamp is from another history.
func TestAFollowerFromAfterTheHomesRoleIsNeverTakenForAFormerOne(t *testing.T) {
	forEachHistory(t, func(t *testing.T, r *formerRig, place int, sent kv.Timestamp) {
		r.give(fleet.Revision(3).In(1), fleet.Revision(2).In(1), inPlace(place, incomingCopy))
		if answer := r.pullAfter(incomingCopy, 0); answer.Lost || answer.Ahead {
			t.Errorf("an empty follower was answered with %+v", answer)
		}
		r.give(fleet.Revision(5).In(1), fleet.Revision(4).In(1), inPlace(place, r.lastCopy+1))
		if answer := r.pullAfter(r.lastCopy+1, sent); !answer.Ahead {
			t.Errorf("a follower at %d was answered with %+v", sent, answer)
		}
	})
}

// The range may have gone back before it restarted, so its standby may have more than the range remembers sending.
func TestAStandbyThatWasDroppedUncheckedIsStillFoundToBeAhead(t *testing.T) {
	for name, c := range map[string]struct {
		own             keyspace.TableID
		othersUnchecked bool
		ahead           bool
	}{
		"of a table":                         {ownCopy, false, true},
		"of jobs":                            {fleet.FirstSystemCopy + ownCopy, false, true},
		"of a table, among many of its kind": {ownCopy, true, true},
		"but not if it might be stale, and would replace a home of jobs": {fleet.FirstSystemCopy + ownCopy, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFormerRig(t, c.own)
			r.follow([2]keyspace.TableID{standbyCopy})
			sent := r.feed(standbyCopy)
			restart := func() {
				r.elect()
				r.leader.SetCold(true)
			}
			restart()
			r.dropMore(3*len(eval.Former{}), func(follower keyspace.TableID) {
				r.leader.SetCold(false)
				r.feed(follower)
				if c.othersUnchecked {
					restart()
				}
			})
			r.give(r.revision.In(1), 1, [2]keyspace.TableID{standbyCopy})
			if answer := r.pullAfter(standbyCopy, sent+1); answer.Ahead != c.ahead || !answer.Lost {
				t.Errorf("a standby at %d was answered with %+v", sent+1, answer)
			}
		})
	}
}

func TestAReturningFollowerLeavesTheOtherItsInheritedMark(t *testing.T) {
	r := newFormerRig(t, ownCopy)
	r.follow([2]keyspace.TableID{standbyCopy, incomingCopy})
	sent := r.feed(incomingCopy)
	r.elect()
	r.follow([2]keyspace.TableID{incomingCopy})
	r.give(r.revision.In(1), 1, [2]keyspace.TableID{incomingCopy, standbyCopy})
	if answer := r.pullAfter(incomingCopy, sent); answer.Lost || answer.Ahead || answer.Inherited != sent {
		t.Errorf("a follower at %d was answered with %+v", sent, answer)
	}
}

func TestAFormerFollowerIsRememberedAcrossEpochs(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("k", "v")
	r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	r.assign(eval.Role{Epoch: 3, Revision: 5, Mode: eval.Home}, standbyCopy)
	if f := r.state.Meta.Span.Backlog.Followers[0]; f.Lost || f.Sent != 0 {
		t.Errorf("a later epoch began with the standby %+v", f)
	}

	r = newHome(t, standbyCopy)
	r.write("k", "v")
	sent, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	r.assign(eval.Role{Epoch: 3, Revision: 5, Mode: eval.Home}, incomingCopy)
	r.assign(eval.Role{Epoch: 1, Revision: fleet.Revision(2).In(1), Mode: eval.Home}, standbyCopy)
	if answer, _ := r.pull(eval.Pull{Follower: standbyCopy, After: sent.To}); !answer.Lost || answer.Ahead {
		t.Errorf("the standby of an earlier epoch was answered with %+v", answer)
	}
}

// One restored directory takes the span back an epoch, and another takes it forward again.
func TestAFormerFollowerIsRememberedWhenItsEpochReturns(t *testing.T) {
	for name, a := range map[string]eval.Assign{"backfilled": {Added: [2]fleet.Revision{5}}, "left by a move": {Handover: 3}} {
		t.Run(name, func(t *testing.T) {
			r := newHome(t, standbyCopy)
			pullAfter := func(after kv.Timestamp) eval.Pulled {
				p := eval.Pull{Bounds: wholeCopy, Epoch: 2, Follower: standbyCopy, After: after, Limit: 1 << 20, Close: true}
				answer, _ := control[eval.Pulled](r, eval.Control{Pull: &p})
				return answer
			}
			r.assign(eval.Role{Epoch: 2, Revision: 6, Mode: eval.Home}, standbyCopy)
			r.write("k", "v")
			sent := pullAfter(0)
			r.assign(eval.Role{Epoch: 1, Revision: fleet.Revision(2).In(1), Mode: eval.Home}, incomingCopy)

			a.Bounds = r.state.Range.Bounds
			a.Role = eval.Role{Epoch: 2, Revision: fleet.Revision(7).In(2), Mode: eval.Home}
			a.Followers[0] = standbyCopy
			r.batch(eval.Control{Assign: &a}.Command(a.Bounds, nil))
			if answer := pullAfter(sent.To); sent.To == 0 || !answer.Lost || answer.Ahead {
				t.Errorf("a standby at %d was answered with %+v", sent.To, answer)
			}
		})
	}
}
