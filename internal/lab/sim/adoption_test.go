package sim

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// In these stories an operator chooses between a learner's copy of a range and the voters'. The range must go on from the
// chosen copy, and each of the others must be in a checkpoint before it is erased.

// adopt is `node trust --adopt`, for one range.
func (m *machine) adopt(id cell.RangeID) {
	if p := m.process; p != nil {
		m.site.tracef(m, "is told to offer its copy of r%d", id)
		p.post(func() {
			p.host.Adopt(id)
			p.host.Trust()
		})
	}
}

// An operatorsChoice names the learners whose copies of a range a story's operator wants. Its zero value names none.
type operatorsChoice struct {
	id       cell.RangeID
	learners []*machine
}

func (st *stage) chooseCopyOf(h *history, learners ...*machine) {
	st.choice = operatorsChoice{h.ID, learners}
}

// trustAsChosen trusts some nodes. It adds --adopt for the chosen learners, until their range has gone on.
func (st *stage) trustAsChosen(machines ...*machine) {
	wentOn := st.choice.id == 0 || st.hasGoneOn(st.choice.id)
	for _, node := range machines {
		if !wentOn && slices.Contains(st.choice.learners, node) {
			node.adopt(st.choice.id)
		} else if p := node.process; p != nil {
			p.post(p.host.Trust)
		}
	}
}

// hasGoneOn reports whether a range has applied an entry since a trust.
func (s *site) hasGoneOn(id cell.RangeID) bool {
	return slices.ContainsFunc(s.those((*machine).up), func(node *machine) bool { return node.replicas()[id].AppliedEpoch > 0 })
}

// namedBy returns the nodes that a problem tells the operator to trust. Among rival copies, the operator takes the chosen
// learner's, or else the voters'.
func (st *stage) namedBy(p adminapi.Problem) []*machine {
	if len(p.Copies) == 0 {
		_, named, _ := strings.Cut(p.Message, "node trust")
		return st.those(func(node *machine) bool { return strings.Contains(named, "n"+strconv.Itoa(int(node.id))) })
	}
	isChosen := func(c adminapi.RivalCopy) bool {
		return slices.ContainsFunc(st.choice.learners, func(node *machine) bool { return node.String() == c.Node })
	}
	i := slices.IndexFunc(p.Copies, isChosen)
	if i < 0 {
		i = slices.IndexFunc(p.Copies, func(c adminapi.RivalCopy) bool { return !c.Learner })
	}
	return st.those(func(node *machine) bool { return i >= 0 && slices.Contains(p.Copies[i].Trust, node.String()) })
}

func (st *stage) problems() (problems []adminapi.Problem) {
	st.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
		problems = core.Status(now, true).Problems
		return nil, nil
	})
	st.wait(500 * ms)
	return problems
}

// rivals returns the copies of a range that status lists.
func (st *stage) rivals(h *history) []adminapi.RivalCopy {
	for _, p := range st.problems() {
		if p.Range == uint64(h.ID) && len(p.Copies) > 0 {
			return p.Copies
		}
	}
	return nil
}

// savedCounts returns the values of the story's counter in the checkpoints that a node's disk would have after a power cut.
func (st *stage) savedCounts(m *machine) (counts []string) {
	folder := m.drive.image().checkpoints()
	list, err := folder.Open()
	st.must(err == nil, "%v cannot list its checkpoints: %v", m, err)
	for _, c := range list {
		rows, next, err := folder.Page(c.ID, nil, 1<<30)
		st.must(err == nil && next == nil && !c.Damaged, "%v cannot read %+v: %v", m, c, err)
		for _, row := range rows {
			if string(row.Key) == string(st.family.Key(cellcheck.Counter)) {
				counts = append(counts, string(row.Row.Value))
			}
		}
	}
	return counts
}

func (st *stage) mustHaveSaved(m *machine, count string) {
	saved := st.savedCounts(m)
	st.must(slices.Contains(saved, count), "%v gave up a copy whose counter was %q, and its checkpoints have %q", m, count, saved)
}

// storedCount returns the story's counter as a node has applied it, or "".
func (st *stage) storedCount(m *machine) string {
	row, _, err := m.process.store.Row(st.family.Table, st.position(), st.family.Key(cellcheck.Counter))
	st.must(err == nil, "%v cannot read its store: %v", m, err)
	return string(row.Value)
}

// A rivalry is a range whose voters and learner have each acknowledged writes that the other lacks.
type rivalry struct {
	*stranding
	learnersCount, votersCount string // The counter in each history.

	// The length of the clients' ledger as each history began, and at the end.
	parted, restored, reunited int
}

func anyFork(d dice) fork {
	return fork{
		clocksBack: pick(d, 0, time.Minute), lostWriters: pick(d, 0, 2, 12), lostWrites: pick(d, 1, 2, 20), // The voters then take five or eight.
		laterWriters: pick(d, 0, 3), restartsVoters: d.chance(0.3),
	}
}

// settle does as status says. The observer starts afresh once the range has gone on, since either generation may be given up.
func (r *rivalry) settle() {
	r.must(r.until(time.Minute, func() bool { return r.hasGoneOn(r.h.ID) }), "the range did not go on; status says %+v", r.problems())
	r.wait(5 * time.Second)
	if !r.hasLeader() { // One voter has the adopted copy, but the others may yet elect one of themselves.
		r.must(r.until(time.Minute, r.hasLeader), "the range has no leader; status says %+v", r.problems())
		r.wait(5 * time.Second)
	}
	r.forgetHistory()
	r.doAsStatusSays()
}

func (r *rivalry) hasLeader() bool {
	return slices.ContainsFunc(r.machines, func(node *machine) bool { return node.replicas()[r.h.ID].Leader == node.id })
}

func (r *rivalry) mustHaveGoneOnFrom(count string) {
	for _, node := range r.holders(r.watched()) {
		r.must(r.storedCount(node) == count, "%v has counted to %q, and the chosen copy to %q", node, r.storedCount(node), count)
	}
}

func (r *rivalry) mustHaveAdopted() {
	r.clients.ledger.GiveUp(r.restored, r.reunited)
	r.mustHaveGoneOnFrom(r.learnersCount)
	for _, voter := range r.voters {
		r.mustHaveSaved(voter, r.votersCount)
	}
}

func (r *rivalry) mustHaveKeptTheVoters() {
	r.clients.ledger.GiveUp(r.parted, r.restored)
	r.mustHaveGoneOnFrom(r.votersCount)
	r.mustHaveSaved(r.learner, r.learnersCount)
}

// The seed chooses which history has the later term, the longer log and the later clock.
func TestStoryVotersThatHaveServedSinceYieldToAnAdoptedLearnerAndKeepCheckpoints(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(9, 3), func(st *stage) {
		r := st.makeRivals(anyFork(st.dice))
		r.statusMustListBothChoices()
		r.learner.adopt(r.h.ID)
		r.settle()
		r.mustHaveAdopted()
		st.must(len(st.savedCounts(r.learner)) == 0, "the learner saved a checkpoint of the copy that was chosen")
	})
}

// The histories have used the same terms and indexes. The learner stops for good once one voter has its copy, and that
// voter is cut off until the others have a leader. It must not take their log for the continuation of its own.
func TestStoryAVoterWithAnAdoptedCopyDoesNotMixItWithTheOtherHistory(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		first := st.telling % 3
		st.telling = 0 // Neither history has more elections.
		r := st.makeRivals(fork{lostWriters: 2, lostWrites: 1})
		taker := r.voters[first]
		others := slices.DeleteFunc(slices.Clone(r.voters), func(m *machine) bool { return m == taker })
		st.network.part([]*machine{r.learner, taker}, others)
		r.learner.adopt(r.h.ID)
		st.expect("a voter had the copy", func() bool { return taker.replicas()[r.h.ID].AppliedEpoch > 0 })
		r.learner.kill()
		r.trustUntil("the others went on", func() bool { return others[0].replicas()[r.h.ID].AppliedEpoch > 0 }, others...)
		st.wait(5 * time.Second)
		st.meetBehindACut(st.machines...)
		r.settle()
		r.mustHaveKeptTheVoters()
	})
}

func TestStoryALearnerThatIsNotAdoptedKeepsACheckpoint(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(9, 3), func(st *stage) {
		r := st.makeRivals(anyFork(st.dice))
		r.trust(st.machines...)
		r.settle()
		r.mustHaveKeptTheVoters()
	})
}

func TestStoryAVoterWithNoRoomForACheckpointKeepsItsReplica(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		r := st.makeRivals(anyFork(st.dice))
		full := r.voters[st.telling%3]
		setRoom := func(usual uint64) {
			full.process.post(func() { full.process.host.SetSnapshotRoom(multiraft.SnapshotRoom{Usual: usual, Needed: 1 << 30}) })
		}
		setRoom(1) // A snapshot would be taken, since the simulation's offers have no size.
		r.learner.adopt(r.h.ID)
		st.wait(90 * time.Second)
		st.must(st.hasGoneOn(r.h.ID), "the other voters did not go on")
		st.must(st.storedCount(full) == r.votersCount && len(st.savedCounts(full)) == 0, "%v has counted to %q", full, st.storedCount(full))
		isReported := func(p adminapi.Problem) bool {
			return p.Code == "no_room_for_checkpoint" && p.WaitsFor[0] == full.String()
		}
		st.must(slices.ContainsFunc(st.problems(), isReported), "status says %+v", st.problems())
		setRoom(1 << 30)
		st.wait(15 * time.Second)
		r.settle()
		r.mustHaveAdopted()
	})
}

// The voters are out of the learner's reach when the operator adopts it, and go on serving.
func TestStoryAnAdoptionThatCouldNotBeCarriedOutExpires(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		s := st.strandALearner(st.watched(), true, st.telling%2 == 0)
		st.wait(2 * time.Second)
		s.learner.adopt(s.h.ID)
		st.write()
		st.wait(time.Second)
		st.must(s.learner.replicas()[s.h.ID].Adopted != 0, "%v does not stand", s.learner)
		st.wait(time.Minute)
		st.network.reconnect(st.network.all)
		st.wait(5 * time.Second)
		st.write()
		st.unguided = false
		st.must(st.until(2*time.Minute, s.isSettled), "the cell did not settle: %v; %v", s.mapTrouble(), s.replicaTrouble())
	})
}

// No disk is lost, and the operator is mistaken. The link is mended while the adoption lasts, and the range may have left the learner.
// A voter may be down throughout. If it has a move that the learner lacks, the controller then stops its node.
func TestStoryHealthyVotersYieldToAnAdoptedLearnerAndKeepTheirLaterWrites(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(6), plainSettings(9, 3), func(st *stage) {
		r := &rivalry{stranding: st.anyStranding(st.watched()), restored: st.clients.ledger.Len()}
		st.write()
		st.wait(2 * time.Second)
		r.learnersCount, r.votersCount, r.reunited = st.storedCount(r.learner), st.storedCount(r.voters[0]), st.clients.ledger.Len()
		r.learner.adopt(r.h.ID)
		st.wait(time.Second)
		st.network.reconnect(st.network.all)
		away, boots := r.voters[0], r.voters[1].boots
		if st.telling/3%2 == 1 {
			away.kill()
		}
		st.forked = r.h.ID
		st.forgetHistory()
		st.wait(5 * time.Second)
		away.start()
		r.settle()
		r.mustHaveAdopted()
		st.must(r.voters[1].boots == boots, "%v was stopped, although it was taking the adopted copy", r.voters[1])
	})
}

// A leader and one follower acknowledge a write, and the follower stops before it hears that this is committed. The leader
// loses its disk, and the third voter is trusted. Raft then simply overwrites the follower's log.
func TestStoryAWriteThatATrustDropsFromALogIsInACheckpoint(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(6, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		st.vacate(st.holders(h), h)
		leader, follower, laggard := st.cast()
		st.wait(2 * time.Second)
		laggard.kill()
		before := st.clients.ledger.Len()
		written := st.ask(leader, count(st.family))
		st.answered(written)
		follower.kill()
		st.must(written.ok(), "the write failed: %+v", written)
		leader.wipe()
		st.forgetHistory()
		st.clients.ledger.GiveUp(before, st.clients.ledger.Len())
		st.meetBehindACut(st.besides(follower)...)
		st.wait(3 * time.Second)
		m.trustUntil("the range went on", func() bool { return st.hasGoneOn(h.ID) }, leader, laggard)
		follower.start()
		st.wait(time.Second)
		own := follower.replicas()[h.ID]
		st.must(own.Applied < own.Logged, "the follower has %+v", own)
		st.network.reconnect(st.network.all)
		m.doAsStatusSays()
		st.mustHaveSaved(follower, string(written.Items[0].Value))
	})
}

const quickRivalSeeds = 8

// TestRivalSeeds has the operator choose either copy, while nodes lose power and links break.
func TestRivalSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runRivals, seedsToRun(quickRivalSeeds), 0, nil)
}

func runRivals(seed uint64, trace io.Writer) Outcome {
	return playStory(seed, trace, plainSettings(9, 3), func(st *stage) {
		r := st.makeRivals(anyFork(st.dice))
		adopts := st.chance(0.6)
		if adopts {
			st.chooseCopyOf(r.h, r.learner)
		}
		members := append([]*machine{r.learner}, r.voters...)
		interrupted := false
		for round := 0; !st.hasGoneOn(r.h.ID); round++ {
			st.must(round < 20, "the range did not go on; status says %+v", st.problems())
			if adopts {
				r.trust(r.learner)
			} else {
				r.trust(members...)
			}
			for faults := pick(st.dice, 0, 1, 4); round < 3 && faults > 0; faults-- {
				st.wait(st.around(100*us, 200*ms))
				victim := pick(st.dice, members...)
				if st.chance(0.7) {
					interrupted = interrupted || victim == r.learner
					victim.cutPower()
					victim.start()
				} else {
					cut := st.network.block([]*machine{victim}, []*machine{pick(st.dice, members...)})
					st.wait(st.around(ms, 300*ms))
					st.network.reconnect(cut)
				}
			}
			st.wait(3 * time.Second)
		}
		r.settle()
		// A restart of the learner ends its adoption, and the voters that have yet to take its copy may then elect one of themselves.
		if adopts && (!interrupted || st.storedCount(r.voters[0]) == r.learnersCount) {
			r.mustHaveAdopted()
		} else {
			r.mustHaveKeptTheVoters()
		}
	})
}
