package drill

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var oldDisk = Drill{
	Name: "old-disk", Summary: "Bring nodes back with old or empty disks, and tell them nothing", hurried: true,
	Scenes: []Scene{
		{Name: "old", play: func(s *stage) { forgetWhatAMajorityKnew(s, s.restoreDisk) }},
		{Name: "empty", play: func(s *stage) { forgetWhatAMajorityKnew(s, s.wipe) }},
		{Name: "old-leader", play: func(s *stage) {
			node := s.busiest(s.hosts())
			s.saveDisk(node)
			s.hold(s.Duration)
			s.restoreDisk(node)
			s.restart(node)
			s.serveThrough()
		}},
		{Name: "late-messages", play: func(s *stage) {
			r := s.ledBy(s.hosts()...)
			node := pick(s.dice, without(r.Replicas, r.Leader))
			s.pause(r.Leader) // What the node acknowledged last waits in the leader's socket.
			s.wipe(node)
			s.restart(node)
			s.holdUpTo(time.Second)
		}},
		{Name: "first-node", play: func(s *stage) {
			first := s.nodes()[0]
			s.wipe(first)
			s.restart(first)
			s.holdUpTo(500 * time.Millisecond)
			s.kill(first)
			s.restart(first)
			s.serveThrough()
		}},
	},
}

// forgetWhatAMajorityKnew has a bare majority of a range take writes. One of
// them then loses those writes and the others are cut off, so the nodes that
// are left make a majority that knows nothing of them. It must wait.
func forgetWhatAMajorityKnew(s *stage, forget func(node string)) {
	r := s.ledBy(s.hosts()...)
	followers := shuffled(s.dice, without(r.Replicas, r.Leader))
	amnesiac, laggards := followers[0], followers[1:1+len(r.Replicas)/2]
	witnesses := without(r.Replicas, append([]string{amnesiac}, laggards...)...)
	s.saveDisk(amnesiac)
	s.pause(laggards...)
	s.hold(s.Duration)
	s.expectServingOf(r)
	forget(amnesiac)
	s.cut("cut off", fault.Cut{Nodes: witnesses})
	s.resume(laggards...)
	s.restart(amnesiac)
	s.hold(s.Duration + callsTimeOut)
	s.awaitProblem(fmt.Sprintf("that range %d waits for %v", r.ID, witnesses), func(p adminapi.Problem) bool {
		return p.Range != 0 && len(among(p.WaitsFor, witnesses)) > 0
	})
}

var badDisk = Drill{
	Name: "bad-disk", Summary: "Tear logs, flip bits, fail syncs and fill disks",
	Defaults: Options{NodeFlags: append([]string{"--min-free-space=64MiB"}, smallLog...), Data: 8 << 20}, hurried: true, breaksDisks: true,
	Scenes: []Scene{
		{Name: "torn-tail", play: func(s *stage) { s.damage("tear the log of", "log/*.log", s.tear) }},
		{Name: "flipped-log", play: func(s *stage) { s.damage("flip bits in the log of", "log/*.log", s.flip) }},
		{Name: "flipped-store", needs: hasSpares, play: func(s *stage) { copyFromACorruptStore(s, "store/*.sst") }},
		{Name: "flipped-values", needs: hasSpares, play: func(s *stage) { copyFromACorruptStore(s, "store/*.blob") }},
		{Name: "failed-syncs", play: func(s *stage) {
			s.breakDisk("fail the syncs of", fault.Disk{FailSyncs: true}, s.busiest(s.nodes()))
			s.serveThrough()
			s.heal()
			s.holdUpTo(s.Duration)
			s.kill(s.nodes()...)
		}},
		{Name: "one-full", play: func(s *stage) {
			s.breakDisk("fill the disk of", fault.Disk{Full: true}, s.busiest(s.nodes()))
			s.serveThrough()
		}},
		{Name: "all-nearly-full", play: nearlyFillEveryDisk},
		{Name: "most-full", play: fillMostDisks},
		{Name: "all-full", play: func(s *stage) {
			s.addBallast(logOverflow / 2) // So that compactions are under way.
			s.breakDisk("fill the disk of", fault.Disk{Full: true}, s.nodes()...)
			s.hold(s.Duration)
		}},
	},
}

// damage kills the busiest node, spoils some of its files, and restarts it.
func (s *stage) damage(what, pattern string, spoil func(files []string) error) (node string) {
	node = s.busiest(s.nodes())
	s.kill(node)
	s.note(what, []string{node})()
	files, _ := filepath.Glob(filepath.Join(s.fleetNodes(node)[0].DataDir, pattern))
	if len(files) == 0 {
		s.must(fmt.Errorf("%s has no files like %s", node, pattern))
	}
	s.must(spoil(files))
	s.restart(node)
	s.serveThrough()
	return node
}

// tear ends the newest file at a random byte, and adds some junk.
func (s *stage) tear(files []string) error {
	return rewrite(slices.Max(files), func(contents []byte) []byte {
		contents = bytes.TrimRight(contents, "\x00") // The log may have been extended ahead of its batches.
		return append(contents[:s.dice.IntN(len(contents)+1)], "half of a record"...)
	})
}

// flip changes one bit in the first half of each file, not counting any zeros at its end.
func (s *stage) flip(files []string) (err error) {
	for _, file := range files {
		err = errors.Join(err, rewrite(file, func(contents []byte) []byte {
			if used := len(bytes.TrimRight(contents, "\x00")); used > 0 {
				contents[s.dice.IntN(used/2+1)] ^= 1 << s.dice.IntN(8)
			}
			return contents
		}))
	}
	return err
}

func rewrite(file string, change func([]byte) []byte) error {
	contents, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return os.WriteFile(file, change(contents), 0o600)
}

// copyFromACorruptStore drains a neighbor of the damaged node, whose ranges
// must then be copied from somewhere. The damage must be found, and not spread.
func copyFromACorruptStore(s *stage, pattern string) {
	node := s.damage("flip bits in the store of", pattern, s.flip)
	setAside := filepath.Join(s.fleetNodes(node)[0].DataDir, "store.damaged")
	i := slices.IndexFunc(s.round.ranges, func(r adminapi.RangeStatus) bool { return slices.Contains(r.Replicas, node) })
	neighbor := without(s.round.ranges[i].Replicas, node)[0]
	s.drain(neighbor)
	s.awaitEmpty(neighbor)
	s.undrain(neighbor)
	s.await(func(adminapi.Status) string {
		_, err := os.Stat(setAside)
		return unless(err == nil, "waiting for "+node+" to find the damage")
	})
	s.must(os.RemoveAll(setAside))
}

// nearlyFillEveryDisk leaves less than --min-free-space, but more than half of it.
func nearlyFillEveryDisk(s *stage) {
	const free = 48 << 20
	for _, node := range s.fleetNodes() {
		s.breakDisk("nearly fill the disk of", fault.Disk{Capacity: node.DiskUsed() + free}, node.Name)
	}
	s.awaitCode("disk_full")
	s.await(func(adminapi.Status) string {
		_, err := s.ballast.table.Put(s.ctx, "one-too-many", []byte("x"))
		refusal, ok := errors.AsType[*client.Error](err)
		return unless(ok && refusal.Outcome == client.ErrRefused && refusal.Code == "disk_full", fmt.Sprintf("waiting for a clean refusal, and got: %v", err))
	})
	s.hold(s.Duration)
}

// fillMostDisks leaves only one node with any space, so that every range has a majority with none. The ranges must go
// on answering under load, and again after a restart of one of those nodes.
func fillMostDisks(s *stage) {
	full := shuffled(s.dice, s.nodes())[1:]
	s.breakDisk("fill the disk of", fault.Disk{Full: true}, full...)
	s.awaitCode(adminapi.CodeWritesRefused)
	s.expectOnlyRefusals()
	s.kill(full[0])
	s.restart(full[0])
	s.awaitState(adminapi.Live, full...)
	s.expectOnlyRefusals()
}

// expectOnlyRefusals waits until every range has refused a write as disk_full. For the drill's duration after that,
// each range must answer every read, and refuse every write in that way.
func (s *stage) expectOnlyRefusals() {
	var keys []string
	for _, r := range s.round.ranges {
		keys = append(keys, s.newKeyIn(r))
	}
	s.await(func(adminapi.Status) string {
		if problem, _ := s.tryFullRanges(keys); problem != "" {
			return problem
		}
		for until := time.Now().Add(s.Duration); time.Now().Before(until); s.hold(pollEvery) {
			began := time.Now()
			problem, wrong := s.tryFullRanges(keys)
			if problem == "" {
				continue
			}
			s.hold(2 * machineLookEvery) // Until the machine has been looked at.
			if wrong || !s.starvedSince(began.Add(-starvingLingers)) {
				s.must(errors.New(problem))
			}
			return problem // An election leaves the outcome of a write unknown, so the whole duration begins again.
		}
		return ""
	})
}

// tryFullRanges describes the first write that was not refused as disk_full, or read that failed. It is wrong if no
// delay can explain it.
func (s *stage) tryFullRanges(keys []string) (problem string, wrong bool) {
	ctx, cancel := s.patiently()
	defer cancel()
	for _, key := range keys {
		_, err := s.ballast.table.Put(ctx, key, []byte("x"))
		refusal, ok := errors.AsType[*client.Error](err)
		if !ok || refusal.Outcome != client.ErrRefused || refusal.Code != "disk_full" {
			return fmt.Sprintf("a write of %s was not cleanly refused, and got: %v", key, err), !errors.Is(err, client.ErrUnknown)
		}
		if _, err := s.ballast.table.Get(ctx, key); err != nil {
			return fmt.Sprintf("a read of %s got: %v", key, err), true
		}
	}
	return "", false
}
