package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// These stories follow schedules that random faults would rarely hit. Where one
// asserts nothing, the checks of every run are the judge.

func TestStoryLeaderDiesDuringAMoveAndThenItsSuccessor(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		goal := []*machine{a, b, st.outsiders()[0]}
		st.beginMove(st.telling%4, goal...)
		st.wait(st.between(0, 3*ms))
		a.cutPower()
		st.write()

		successor := st.leader()
		a.start()
		st.follows(a)
		st.meddler.order(st.watched(), moveTo(a, c, st.outsiders()[0]))
		st.next(changeProposed)
		successor.cutPower()
		st.write()
	})
}

func TestStoryPowerFailsJustAfterASnapshotIsInstalled(t *testing.T) {
	tell(t, withShortLog(threeNodes()), func(st *stage) {
		a, b, _ := st.cast()
		b.kill()
		st.outrunLog()
		b.start()
		for before := b.replicas()[st.watched().ID].Applied; b.replicas()[st.watched().ID].Applied < before+100; {
			st.next(snapshotInstalled)
		}
		b.cutPower() // Its log still ends long before the snapshot.
		b.start()
		st.follows(b)
		a.cutPower()
		st.write()
	})
}

func TestStoryLeaderSleepsAndWakesWithItsClockBack(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		st.read()
		a.pause()
		st.network.isolate(a)
		a.stepClock(-time.Minute)
		// No write may wait at the sleeper, or the read would be answered with it.
		st.expect("another led", func() bool { return st.leader() != a })
		write := st.ask(st.leader(), count(st.family))
		st.expect("it took a write", write.ok)
		stale := st.ask(a, scan(st.family))
		a.resume()
		st.answered(stale)
		st.must(!stale.ok(), "a deposed leader answered a read")
	})
}

func TestStoryNewLeaderHasNotAppliedItsLog(t *testing.T) {
	tell(t, withNoBuffer(threeNodes()), func(st *stage) {
		a, b, c := st.cast()
		lagging := st.hangStore(b, c)
		a.kill()
		st.network.reconnect(lagging)

		st.expect("it led", func() bool { return st.leader() == b })
		early := st.ask(b, scan(st.family))
		st.wait(200 * ms)
		st.must(!early.ok(), "a leader answered from a store that lacks an acknowledged write")
		b.mendDisk()
		st.read()
	})
}

func TestStoryStaleRouteAfterASplitAndAMove(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		parent := st.splitOff()
		st.lead(parent, a)
		st.lead(st.watched(), b)
		st.write()
		st.mustNotServe(a)

		b.pause() // It will never hear that it is no longer even a member.
		st.network.isolate(b)
		st.write()
		st.move(st.watched(), a, c, st.outsiders()[0])
		st.write()
		b.resume()
		st.mustNotServe(b)
	})
}

func TestStoryRetryFollowsASplitAndAMove(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		request := st.client.request(st.family, count(st.family))
		st.answered(st.send(request, st.leader()))
		st.splitOff()
		st.move(st.watched(), st.outsiders()...)
		st.write()
		retry := st.send(request, st.leader())
		st.answered(retry)
		st.must(retry.ok() && retry.Duplicate, "the retry got %+v", retry)
	})
}

func TestStoryDuplicateOutlivesItsRetryRecord(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, _ := st.cast()
		request := st.client.request(st.family, count(st.family))
		born := st.now
		st.answered(st.send(request, a))
		for st.now < born+2*retryWindow {
			st.write()
			st.wait(100 * ms)
		}
		st.lead(st.watched(), b)
		st.write()
		b.stepClock(born - st.now) // By this clock, the request is new.
		late := st.send(request, b)
		st.answered(late)
		st.must(late.Code == kv.TooOld, "the duplicate got %+v", late)
	})
}

func TestStoryOneWayCuts(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		alone, others := []*machine{a}, []*machine{b, c}
		if st.telling%2 == 0 {
			st.network.block(alone, others)
		} else {
			st.network.block(others, alone)
		}
		served := st.serving(alone, others)
		st.must(!served[0] && served[1], "whether the old leader served is %v, and the majority %v", served[0], served[1])
	})
}

func TestStoryBridgeHearsBothSides(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, _, c := st.cast()
		term := st.watched().term
		st.network.part([]*machine{a}, []*machine{c})
		served := st.serving([]*machine{a}, []*machine{c})
		st.must(served[0] && !served[1] && st.watched().term == term, "a node that lost only the leader has deposed it")
	})
}

func TestStoryCutBetweenTheOldVotersAndTheNew(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		old, coming := []*machine{b, c}, append(st.outsiders()[:2], a)
		st.beginMove(2+st.telling%2, coming...) // Entering the joint state, or leaving it.
		st.wait(st.between(0, 4*ms))
		st.network.isolate(old...)
		served := st.serving(old, coming)
		st.must(!served[0] || !served[1], "both sides served")
	})
}

func TestStoryWriteInFlightWhenTheMajorityGoes(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		st.network.block([]*machine{b, c}, []*machine{a})
		inFlight := st.ask(a, count(st.family))
		st.answered(inFlight)
		st.must(inFlight.Code.Outcome() == kv.Unknown, "a write that the followers have got %v", inFlight.Code)
	})
}

func TestStoryVoterForgetsAndIsAskedAgain(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		h := st.watched()
		a, b, c := st.cast()
		before := b.drive.image()
		st.network.block([]*machine{c}, []*machine{a})
		st.lead(h, b)
		st.network.unclog(st.network.all)
		st.write()
		st.network.part([]*machine{a}, []*machine{c})
		st.lead(h, a) // With b's vote alone.
		term := h.term
		[]func(){b.cutPower, b.wipe, func() { b.restore(before) }}[st.telling%3]()
		b.start()

		rival, _ := h.ReplicaOn(c.id)
		voter, _ := h.ReplicaOn(b.id)
		for range 1000 {
			plea := &pb.Message{Type: pb.MsgVote.Enum(), From: new(uint64(rival.ID)), To: new(uint64(voter.ID)), Term: &term, LogTerm: &term, Index: new(uint64(1000))}
			b.process.post(func() { b.process.host.Receive(c.id, []message.Message{{Range: h.ID, Raft: plea}}) })
			st.wait(200 * us)
		}
		st.must(st.wiretap.votes[b.id][slot{id: h.ID, term: term}] != uint64(rival.ID), "%v voted twice in term %d", b, term)
	})
}

func TestStoryLeaderSleepsThroughASplit(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a := st.leader()
		a.pause()
		queued := []*answer{st.ask(a, count(st.family)), st.ask(a, count(st.family)), st.ask(a, scan(st.family))}
		st.write()
		st.splitOff()
		a.resume()
		st.answered(queued...)
		st.must(!slices.ContainsFunc(queued, (*answer).ok), "the parent's old leader served keys that have split off")
	})
}

func TestStoryRemovedReplicaReturnsWithItsOldMembers(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		h := st.watched()
		a, b, c := st.cast()
		outsiders := st.outsiders()
		c.cutPower()
		st.move(h, [][]*machine{{a, b, outsiders[0]}, outsiders}[st.telling%2]...)
		st.write()
		term := h.term
		c.start()
		st.mustNotServe(c)
		_, holds := c.replicas()[h.ID]
		st.must(!holds && h.term == term, "the removed replica is still there, or has forced an election")
	})
}

func TestStoryOldDiskAndALaggardMustWait(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		st.wait(100 * ms)
		old := b.drive.image()
		lagging := st.network.isolate(c)
		st.write()
		b.restore(old)
		st.network.reconnect(lagging)
		st.network.isolate(a)
		b.start()
		st.mustNotServe(b, c)
		waitsFor := b.replicas()[st.watched().ID].WaitsFor
		st.must(slices.Contains(waitsFor, a.id), "%v says that it waits for %v, not for %v", b, waitsFor, a)
	})
}

func TestStoryAcknowledgmentArrivesAfterItsDiskIsWiped(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		lagging := st.network.block([]*machine{a}, []*machine{c})
		delayed := st.network.block([]*machine{b}, []*machine{a})
		write := st.ask(a, count(st.family))
		st.wait(20 * ms)
		b.wipe()
		b.start()
		st.network.unclog(delayed)
		st.answered(write)
		st.must(write.ok(), "the late acknowledgment did not count: %v", write.Code)

		st.wait(st.around(100*us, 100*ms)) // Its catching up may have begun.
		st.network.reconnect(lagging)
		st.network.isolate(a)
		st.serving([]*machine{b, c})
	})
}

func TestStoryVoteArrivesAfterItsDiskIsWiped(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		st.network.part([]*machine{b}, []*machine{c})
		before := st.tally[voteCast]
		st.command(st.watched(), cell.Order{Lead: b.id}, func() bool { return st.tally[voteCast] > before })
		delayed := st.network.block([]*machine{a}, []*machine{b})
		a.wipe()
		a.start()
		st.wait(time.Second) // It and the third would like a leader of their own.
		st.network.unclog(delayed)
		st.serving([]*machine{a}, []*machine{b}, []*machine{c})
	})
}

func TestStoryDamagedLogIsTheOnlySourceInReach(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		lagging := st.network.isolate(c)
		for range 40 {
			st.write()
		}
		b.kill()
		b.flipBit()
		st.network.reconnect(lagging)
		st.network.isolate(a)
		b.start()
		st.mustNotServe(b, c)
	})
}

func TestStoryLeaderFindsItsLogDamagedWhileRepairing(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, _, c := st.cast()
		lagging := st.network.isolate(c)
		for range 100 {
			st.write()
		}
		for range 100 {
			a.flipBit()
		}
		st.network.reconnect(lagging)
		st.expect("the leader stopped", func() bool { return !a.up() })
		st.write()
	})
}

func TestStoryConsistencyCheckRebuildsAReplicaThatDiffers(t *testing.T) {
	settings := threeNodes()
	settings.consistencyCheckEvery = 2 * time.Second
	tell(t, settings, func(st *stage) {
		_, b, _ := st.cast()
		st.wait(100 * ms)
		st.tamper(b)
		st.expect("it was rebuilt", func() bool { return st.next(snapshotInstalled) == b })
		st.tampered = nil
		st.lead(st.watched(), b)
		st.read()
	})
}

// tamper changes the family's counter in one store, behind its host's back.
func (st *stage) tamper(m *machine) {
	st.tampered = m
	export, err := m.process.store.Export(st.watched().ID)
	st.must(err == nil, "%v", err)
	defer export.Close()
	wrong := eval.Effects{Changes: []eval.Change{{Position: st.position(), Key: count(st.family).Key, Row: eval.Row{Value: []byte("99")}}}}
	err = m.process.store.Apply([]store.Update{{State: export.State, Effects: [][]byte{eval.AppendEffects(nil, &wrong)}}})
	st.must(err == nil, "%v", err)
}

func TestStoryStrainSlowsWritersUnlessItIsOneFollowers(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		took := func(strained ...*machine) time.Duration {
			for _, m := range []*machine{a, b, c} {
				strain := admission.Strain(0)
				if slices.Contains(strained, m) {
					strain = admission.MaxStrain
				}
				m.process.post(func() { m.process.host.SetStrain(strain) })
			}
			st.wait(time.Second)
			began := st.now
			for range 50 {
				st.answered(st.ask(a, count(st.family)))
			}
			return st.now - began
		}
		usual, one, leader, two := took(), took(b), took(a), took(b, c)
		st.must(one < usual*3/2 && min(leader, two) > 2*usual, "the writes took %v, and under strain %v, %v and %v", usual, one, leader, two)
	})
}
