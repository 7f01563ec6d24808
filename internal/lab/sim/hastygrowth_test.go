package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs a hasty operator's fleet always sells carts, and gains cells just before and after it loses others. The
// inventory may be created during a drain, or be restored with the shards of cells that have yet to come.

const quickGrowthSeeds = 4

const (
	restoredCellAdded Happening = "cell added after the loss of its restored shard's home"
	lossInherited     Happening = "shard that began in a span which had been failed over"
)

func TestHastyGrowthSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runHastyGrowth, seedsToRun(quickGrowthSeeds), enoughFleetSeeds, Happenings{restoredCellAdded, lossInherited, cellGivenUp, booksBalanced})
}

func runHastyGrowth(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := plainFleet()
	settings.cells = pick(w.dice, 2, 2, 3)
	settings.farDelay = pick(w.dice, 2*ms, 40*ms)
	return playHasty(w, seed, settings, (*hastyOperator).growShop)
}

type growingSale struct{ *hastySale }

func (o *hastyOperator) growShop() hastyPart {
	spec := adminapi.InventorySpec{Shards: 2, ChooseWait: o.chance(0.5)}
	if o.chance(0.6) {
		spec.RestoredCells = inventory.ListOfCells([]string{nameOfCell(len(o.cells))})
	}
	drained := adminapi.CellRequest{Cell: pick(o.dice, o.cells...).name}
	if o.chance(0.3) {
		o.insist(directory.MethodDrain, drained)
	}
	s := growingSale{o.openShop(spec)}
	o.must(s.durable == (spec.ChooseWait && len(o.cells) == len(regions)), "P29: a new inventory of %d cells is %+v", len(o.cells), s.layout())
	o.insist(directory.MethodFailback, drained)
	s.wandering = 0.5
	o.settle()
	o.wait(5 * time.Second)

	part, steps := s.part(), []func(*site){s.addAfterFailover, s.addAfterFailover, s.addBeforeFailover, s.replace}
	part.steps, part.first = append(part.steps, steps...), pick(o.dice, steps...)
	part.recover = func() {
		s.checkNewShards()
		s.openShards()
	}
	return part
}

func (s growingSale) addAfterFailover(lost *site) {
	awaitsCell := func(shard fleet.PlacedShard) bool { return shard.Cell == nameOfCell(len(s.cells)) }
	if i := slices.IndexFunc(s.chronicle.Map.Shards(), awaitsCell); i >= 0 {
		lost = s.site(s.chronicle.Map.Shards()[i].Span.Home.Cell)
		s.note(restoredCellAdded, nil)
	}
	s.operator.loseCutHome(lost)
	s.operator.startCell(nil)
	s.wait(s.between(0, 15*time.Second))
}

func (s growingSale) addBeforeFailover(lost *site) {
	s.addBeside(lost)
	s.operator.failOver(lost)
}

func (s growingSale) replace(lost *site) {
	s.addBeside(lost)
	s.operator.giveUp(lost)
}

// addBeside starts a cell within a few seconds of another's death, on either side of it.
func (s growingSale) addBeside(lost *site) {
	steps := []func(*site){s.operator.cutPower, s.operator.startCell}
	if s.chance(0.3) {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		step(lost)
		s.wait(s.between(0, 8*time.Second))
	}
}

// checkNewShards fails if a shard stays closed although its span has lost nothing since the shard began.
func (s growingSale) checkNewShards() {
	for i, shard := range s.chronicle.Map.Shards() {
		if shard.Inherited == 0 || shard.Inherited < shard.Span.LossEpoch {
			continue
		}
		s.note(lossInherited, nil)
		s.await("the opening of "+shard.Name(), func() error {
			status := s.askKeeperOf(func() fleet.PlacedShard { return s.chronicle.Map.Shards()[i] }, shardkeeper.MethodStatus)
			if status.State != adminapi.ShardOpen && status.State != adminapi.ShardInRepair {
				return fmt.Errorf("the %v", status)
			}
			return nil
		})
	}
}
