package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

// Run plays a drill on a fleet of its own, and leaves the record, the report,
// the timeline and the nodes' logs in a folder. It returns an error only if the
// drill could not be held: whatever the cell does wrong is in the Report.
func (d Drill) Run(ctx context.Context, o Options) (_ *Report, err error) {
	o, scenes, err := d.plan(o)
	if err != nil {
		return nil, err
	}
	if o.Dir, err = makeFolder(o.Dir, fmt.Sprintf("%s-%d-", d.Name, o.Seed)); err != nil {
		return nil, err
	}
	if d.crowd || o.Cores > 0 {
		undo, err := fixCores(&o)
		if err != nil {
			return nil, err
		}
		defer func() { _ = undo() }() // They were ours a moment ago.
	}
	o.Progress(fmt.Sprintf("drill %s, seed %d: starting %d nodes in %d domains", d.Name, o.Seed, o.Cells*(o.Nodes+o.Batch), o.Cells*o.Domains))
	fleet, err := startFleet(ctx, o)
	if err != nil {
		return nil, err
	}
	s := newStage(ctx, d, o, fleet)
	report, err := s.run(scenes)
	return report, errors.Join(err, packUp(fleet, o.Dir, report != nil && !report.Passed))
}

// makeFolder returns dir, or if that is empty, a new folder under drills.
func makeFolder(dir, prefix string) (string, error) {
	if dir == "" {
		if err := os.MkdirAll("drills", 0o755); err != nil {
			return "", err
		}
		return os.MkdirTemp("drills", prefix)
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("%w: %s is not empty", ErrBadOptions, dir)
	}
	return dir, os.MkdirAll(dir, 0o755)
}

func startFleet(ctx context.Context, o Options) (*localfleet.Fleet, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*o.Patience)
	defer cancel()
	return localfleet.Up(ctx, filepath.Join(o.Dir, "fleet"), localfleet.Spec{
		Shape:  localfleet.Shape{Cells: o.Cells, Nodes: o.Nodes, Batch: o.Batch, Domains: o.Domains, TLS: o.TLS},
		Binary: o.Binary, NodeFlags: o.NodeFlags, Cores: o.cellCores, Tethered: true,
	})
}

// packUp keeps the logs, and the disks too if they are evidence.
func packUp(fleet *localfleet.Fleet, dir string, keepDisks bool) error {
	err := errors.Join(fleet.Down(), os.Rename(filepath.Join(fleet.Dir(), "logs"), filepath.Join(dir, "logs")))
	if err != nil || keepDisks {
		return err
	}
	return fleet.Destroy()
}

// run puts the cell under load, plays the scenes, and judges the outcome.
func (s *stage) run(scenes []Scene) (*Report, error) {
	defer s.close()
	if err := s.perform(s.prepare); err != nil {
		return nil, err
	}
	shop, err := s.openShop(len(scenes) * s.Rounds)
	if err != nil {
		return nil, err
	}
	loaded, unload := context.WithCancel(s.ctx)
	var background sync.WaitGroup
	background.Go(func() { s.recorder.Run(loaded) })
	background.Go(func() { s.watch(loaded) })
	if s.SharedMachine {
		background.Go(func() { s.watchMachine(loaded) })
	}
	if s.Cells > 1 {
		s.watchCells(loaded, &background)
	}
	if err := s.perform(func() { s.playAll(scenes) }); err != nil {
		s.fail(history.NoProgress, "%v", err)
		_ = s.perform(s.liftAll) // The read-back will show it if this fails too.
	}
	if s.jobs != nil {
		s.finishJobs()
	}
	if s.cartShop != nil {
		s.closeCartShop()
	}
	if s.tills != nil {
		if err := s.perform(s.closeTills); err != nil {
			s.fail(history.NoProgress, "the checkouts could not be read back: %v", err)
		}
	}
	if s.feedLoad != nil {
		if err := s.perform(s.closeFeed); err != nil {
			s.fail(FeedWrong, "%v", err)
		}
	}
	unload()
	background.Wait()
	record, result, err := s.readBack(shop)
	if err != nil {
		return nil, err
	}
	report := s.judge(record, result)
	return report, report.save(record, result)
}

func (s *stage) playAll(scenes []Scene) {
	s.hold(warmUp)
	if s.settle(); s.drill.crowd {
		s.gather()
	}
	if s.drill.jobs {
		s.startJobs()
	}
	if s.Feed {
		s.openFeed()
	}
	if s.drill.carts {
		s.openCartShop(len(scenes) * s.Rounds)
	}
	if s.drill.tills {
		s.openTills()
	}
	for number := 1; number <= s.Rounds; number++ {
		for i, scene := range scenes {
			s.say("%s, round %d of %d", scene.Name, number, s.Rounds)
			s.play(scene, !s.drill.oneStory || i == len(scenes)-1)
		}
	}
}

func (s *stage) play(scene Scene, endsJobs bool) {
	s.round = &round{scene: scene, ranges: s.ranges()}
	s.rounds = append(s.rounds, s.round)
	electionsBefore := s.elections
	s.forgetDeaths()
	if s.jobs != nil {
		defer s.excuseFailover(s.jobs.Now())
		if s.standing == nil {
			s.beginWork()
		}
		if s.registry != nil {
			s.takeRegistryDown()
		}
	}
	scene.play(s)
	s.round.lifted = time.Now()
	s.liftAll()
	s.expectServing()
	s.round.served = time.Now()
	if s.jobs != nil && endsJobs {
		s.endWork()
	}
	s.settle()
	s.round.ended = time.Now()
	s.round.elections = max(s.elections-electionsBefore, 0) // The count falls if a cell is lost.
}

func (s *stage) readBack(shop *shop) (*history.Record, *checkout.Result, error) {
	s.say("reading every key back")
	shop.stop()
	ctx, cancel := context.WithTimeout(s.ctx, s.Patience+time.Since(s.began))
	defer cancel()
	if s.surge != nil {
		s.auditCrowd(ctx)
	}
	record := s.recorder.Finish(ctx)
	if err := s.ballast.verify(ctx); err != nil {
		s.fail(BallastLost, "%v", err)
	}
	result, err := shop.wait()
	return record, result, err
}
