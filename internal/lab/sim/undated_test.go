package sim

import (
	"io"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// sendUndated has the leader run a burst of writes whose IDs are the caller's own.
func (st *stage) sendUndated() (requests []*request) {
	var answers []*answer
	for range 60 {
		id := kv.RequestID{Session: st.Uint64(), Seq: st.Uint64()}
		r := st.clients.open(kv.Command{Table: st.family.Table, ID: id, Ops: []kv.Op{count(st.family)}})
		requests, answers = append(requests, r), append(answers, st.send(r, st.leader()))
	}
	st.answered(answers...)
	st.must(!slices.ContainsFunc(answers, func(a *answer) bool { return !a.ok() }), "a write of the burst failed")
	return requests
}

func TestStoryUndatedRetriesSurvivePowerCutsDuringSpills(t *testing.T) {
	settings := sixNodes()
	settings.bufferSize, settings.retryWindow = bulkSpill, 100*retryWindow
	tell(t, withShortLog(settings), func(st *stage) {
		var requests []*request
		for burst := range 12 {
			requests = append(requests, st.sendUndated()...)
			if burst%4 != 3 {
				continue
			}
			st.wait(st.between(0, 20*ms))
			powerCycle(st.site)
			st.write()
		}
		if st.splitOff(); st.telling%2 == 1 {
			st.move(st.watched(), st.outsiders()...)
		}
		st.write()
		st.expectDuplicates(requests)
	})
}

func (st *stage) expectDuplicates(requests []*request) {
	for some := range slices.Chunk(requests, 60) {
		var retries []*answer
		for _, r := range some {
			retries = append(retries, st.send(r, st.leader()))
		}
		st.answered(retries...)
		for _, retry := range retries {
			st.must(retry.ok() && retry.Duplicate, "a retry got %+v", retry)
		}
	}
}

// A leader that cannot read its runs must stop, and not take the IDs for new ones.
func TestStoryOwnIDsSurviveBadSectorsInALeadersRuns(t *testing.T) {
	settings := threeNodes()
	settings.bufferSize, settings.ownIDs = bulkSpill, true
	tell(t, settings, func(st *stage) {
		var requests []*request
		for range 6 {
			requests = append(requests, st.sendUndated()...)
		}
		leader := st.leader()
		leader.flushStore()
		st.wait(200 * ms)
		leader.hasBadRetryFiles = true
		for _, r := range requests[:120] {
			st.send(r, leader)
		}
		st.expect("the leader stopped", func() bool { return st.tally[retryFileUnread] > 0 && st.tally[diskFailed] > 0 })
		leader.hasBadRetryFiles = false
		leader.loseStore()
		leader.start()
		st.write()
		st.expectDuplicates(requests)
	})
}

// These are the usual seeds, but every write has its caller's own ID, and every spill of a few writes makes a run of them.
func TestOwnIDSeeds(t *testing.T) {
	const enough = 6
	run := func(seed uint64, trace io.Writer) Outcome {
		return runAdjusted(seed, trace, func(s *settings) { s.ownIDs, s.background.maintenance = true, true })
	}
	sweep(t, run, seedsToRun(enough), enough, Happenings{writeAcknowledged, ownIDsMerged, retryFileRefused, retryFilesCollected, rangeSplit})
}
