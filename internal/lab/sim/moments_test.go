package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/momentcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	backups "github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// In these stories the real backup command makes a chain of backups of the default table, and moments of it are compared with
// the writers' record. The command has goroutines, so a seed almost always replays exactly, but that is not certain.

func TestStoryEveryMomentOfAChainOfBackupsIsWhatTheClientsSaw(t *testing.T) {
	leaveToFullRun(t)
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(2), plainFleet(), func(sc *scene) {
		c := sc.startChain(t)
		backBy, mayBeCold := map[*machine]time.Duration{}, false
		events := []func(){
			func() {},
			func() { (&fate{globe: sc.globe}).splitRange(pick(sc.dice, sc.cells...)) },
			func() {
				cell := pick(sc.dice, sc.survivors()...)
				victim := pick(sc.dice, cell.machines...)
				mayBeCold = mayBeCold || slices.ContainsFunc(cell.machines, func(m *machine) bool { return m != victim && sc.now < backBy[m] })
				backBy[victim] = sc.now + 5*time.Second
				sc.after(sc.between(0, time.Second), victim.cutPower)
				sc.after(3*time.Second, victim.start)
			},
		}
		failsOverIn := sc.IntN(3)
		for round := range 5 {
			c.backUp()
			pick(sc.dice, events...)()
			sc.wait(sc.between(0, 4*time.Second))
			if round == failsOverIn {
				if mayBeCold { // A cold cell that is then cut off from its standbys stays closed, as it must, and no backup could end.
					sc.wait(3 * time.Second)
					sc.settle()
				}
				c.failOver(sc.chance(0.7))
			} else if round == 3 && sc.chance(0.5) {
				sc.failBack(sc.home)
				sc.settle()
			}
		}
		c.check()
		sc.must(len(c.inFull) == 1, "backups %v were full", c.inFull)
	})
}

func TestStoryABackupOfRowsThatAFailoverThenDroppedIsRefused(t *testing.T) {
	leaveToFullRun(t)
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(1), plainFleet(), func(sc *scene) {
		c := sc.startChain(t)
		c.failOver(true)
		c.backUp()
		c.refusedUpTo = c.cuts[1] - 1
		c.check()
		sc.must(slices.Equal(c.inFull, []int{0, 1}), "backups %v were full", c.inFull)
	})
}

// A backupChain has writers, and backs their table up.
type backupChain struct {
	*scene
	store   backups.Folder
	record  momentcheck.Record
	writing bool

	cuts        []kv.Timestamp
	inFull      []int
	refusedUpTo kv.Timestamp // No moment up to this may be restored, and every later one must be.
}

var silently = backups.Options{Incremental: true, Rate: 1 << 40, Progress: func(backups.Progress) {}, Notice: func(string) {}}

func (sc *scene) startChain(t *testing.T) *backupChain {
	c := &backupChain{scene: sc, store: backups.Folder(t.TempDir()), record: momentcheck.Record{}, writing: true}
	sc.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Feed: new(adminapi.MillisOf(time.Hour))})
	sc.settle()
	sc.wait(5 * time.Second) // A failover must not drop the start of the feed itself.
	written := 0
	sc.every(30*ms, func() bool {
		written++
		c.write(written)
		return c.writing
	})
	sc.wait(time.Second)
	return c
}

func (c *backupChain) write(number int) {
	var cmd kv.Command
	keys, values := momentcheck.Write(number)
	for i, key := range keys {
		if cmd.Ops = append(cmd.Ops, kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte(values[i])}); values[i] == "" {
			cmd.Ops[i] = kv.Op{Kind: kv.Delete, Key: []byte(key)}
		}
	}
	c.connectToFeedFrom(pick(c.dice, c.survivors()...))(cmd, func(result kv.Result) {
		if result.Code == kv.OK {
			c.record[number] = int64(result.Items[0].Version)
		}
	})
}

// failOver drops some acknowledged writes, which a backup may have copied first.
func (c *backupChain) failOver(backedUp bool) {
	c.part(c.home, c.standby, c.third)
	c.wait(2 * time.Second)
	if backedUp {
		c.backUp()
	}
	c.isolate(c.home)
	c.scene.failOver(c.home, time.Minute)
	c.wait(2 * time.Second)
	c.heal()
	c.settle()
}

func (c *backupChain) backUp() {
	var m *backups.Manifest
	var err error
	c.serveCommand(func(ctx context.Context, f backups.Fleet) { m, err = backups.Create(ctx, f, c.store, silently) })
	c.must(err == nil, "a backup failed: %v", err)
	if !m.IsIncrement() {
		c.inFull = append(c.inFull, len(c.cuts))
	}
	c.cuts = append(c.cuts, m.Cut)
}

// check makes one more backup, and then reads every cut, and moments between them.
func (c *backupChain) check() {
	c.backUp()
	c.writing = false
	c.wait(5 * time.Second)
	live := map[string]momentcheck.Row{}
	reader := feedRun{world: c.world, connect: func() feedConnection { return c.connectToFeedFrom(c.standby) }}
	for key, row := range reader.readRows() {
		live[key] = momentcheck.Row{Value: row.Value, Version: row.Version}
	}
	kept, dropped, err := c.record.Survivors(live)
	c.must(err == nil && dropped > 0, "the failover dropped %d acknowledged writes: %v", dropped, err)

	moments := slices.Clone(c.cuts)
	for i := 1; i < len(c.cuts); i++ {
		for range 2 {
			moments = append(moments, c.cuts[i-1]+1000*kv.Timestamp(c.Int64N(int64(c.cuts[i]-c.cuts[i-1])/1000)))
		}
	}
	for _, at := range moments {
		restored, err := c.rowsAt(at)
		if failure, _ := errors.AsType[*adminapi.Error](err); at <= c.refusedUpTo {
			c.must(failure != nil && failure.Code == backups.CodeNotCovered, "the moment %d should be refused: %v", at, err)
			continue
		}
		if err == nil {
			err = kept.Check(int64(at), restored)
		}
		c.must(err == nil, "with cuts at %v: %v", c.cuts, err)
	}
}

func (c *backupChain) rowsAt(at kv.Timestamp) (map[string]momentcheck.Row, error) {
	o := silently
	o.At = time.UnixMicro(int64(at))
	moment, err := backups.OpenMoment(context.Background(), c.store, o)
	if err != nil {
		return nil, err
	}
	defer moment.Close()
	rows := map[string]momentcheck.Row{}
	return rows, moment.ReadRows(context.Background(), plainTable.Name, func(row eval.Keyed) { rows[string(row.Key)] = momentcheck.Row{Value: string(row.Value)} })
}

// An adminCall is one of a command's, on its way to the simulation.
type adminCall struct {
	request, reply any
	text           string
	done           chan error
}

type adminCalls chan *adminCall

func (calls adminCalls) Call(ctx context.Context, method string, request, reply any) error {
	text, _ := json.Marshal(request)
	call := &adminCall{request, reply, method + string(text), make(chan error, 1)}
	select {
	case calls <- call:
	case <-ctx.Done():
		return ctx.Err()
	}
	return <-call.done
}

// serveCommand runs a command beside the simulation, which goes on only while the command waits for it.
func (c *backupChain) serveCommand(command func(context.Context, backups.Fleet)) {
	calls := make(adminCalls)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		command(ctx, calls)
		cancel()
	}()
	for ctx.Err() == nil {
		var round []*adminCall
		for gathering := true; gathering; {
			select {
			case call := <-calls:
				round = append(round, call)
			case <-time.After(2 * time.Millisecond):
				gathering = false
			}
		}
		slices.SortFunc(round, func(a, b *adminCall) int { return strings.Compare(a.text, b.text) })
		outcomes, left := make([]error, len(round)), len(round)
		for i, call := range round {
			c.answer(call, func(err error) { outcomes[i], left = err, left-1 })
		}
		c.must(c.until(patience, func() bool { return left == 0 }), "a backup's calls got no answer")
		for i, call := range round {
			call.done <- outcomes[i]
		}
	}
}

// answer does what a node's admin server would. It repeats what the command would repeat after a pause.
func (c *backupChain) answer(call *adminCall, done func(error)) {
	send := func(cell string, cmd kv.Command, take func(kv.Result) (again bool)) {
		newRangeClient(c.site(cell), nil).Exec(cell, cmd, 3*time.Second, func(result kv.Result) {
			if result.Code != kv.OK || take(result) {
				c.after(100*ms, func() { c.answer(call, done) })
			} else {
				done(nil)
			}
		})
	}
	switch req := call.request.(type) {
	case backups.StepRequest:
		req.Step.Now = 0 // It is the host's time.
		send(req.Cell, req.Step.Command(nil), func(result kv.Result) bool {
			reply := call.reply.(*backups.StepReply)
			data, err := eval.ParseAnswer(result, &reply.Report)
			reply.Data = data
			return err != nil || reply.Verdict == eval.Early
		})
	case backups.ChangesRequest:
		cmd, _ := req.Command()
		send(req.Home.Cell, cmd, func(result kv.Result) bool {
			call.reply.(*backups.ChangesReply).Answer = result.Items[0].Value
			return false
		})
	case backups.Named:
		done(nil)
	case adminapi.None:
		*call.reply.(*backups.Layout) = c.layout()
		done(nil)
	default:
		done(fmt.Errorf("the simulation does not serve %s", call.text))
	}
}

func (c *backupChain) layout() backups.Layout {
	table, _ := c.chronicle.Map.Table(plainTable.Name)
	l := backups.Layout{Tables: []adminapi.TableSpec{directory.SpecOf(table)}}
	for _, s := range fleet.OfUsers(c.chronicle.Map.Spans) {
		l.Parts = append(l.Parts, backups.Part{Table: s.Table, Cell: s.Home.Cell, Bounds: s.Bounds(s.Home), Epoch: uint64(s.Epoch), LossEpoch: uint64(s.LossEpoch)})
	}
	return l
}
