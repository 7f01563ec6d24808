package directory

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// modelLogs are a model cell's part in keepers.
type modelLogs struct {
	logged    map[keyspace.TableID]time.Duration // As a keeper: when each log last heard from its home.
	dismissed map[keyspace.TableID]time.Duration // As a home: when it stopped counting each old keeper.
	tailsRead map[keyspace.TableID]bool

	logsSilent, logsUnverified, logsFull, logsHaveGaps bool

	coversNoLog bool // Its standbys never catch up with an old keeper.

	coldIn      fleet.Epoch // Its homes of this epoch wait for their keepers, and have since coldSince.
	coldSince   time.Duration
	lacksLogged bool
}

func newModelLogs() modelLogs {
	return modelLogs{logged: map[keyspace.TableID]time.Duration{}, dismissed: map[keyspace.TableID]time.Duration{}, tailsRead: map[keyspace.TableID]bool{}}
}

func (c *modelCell) copyLogs(s fleet.Span) {
	for _, k := range s.Keepers() {
		if to := c.w.cell(k.Cell); c.reaches(to) {
			to.logged[k.Table] = c.w.now
		}
	}
	if s.OldKeeper != nil && c.dismissed[s.OldKeeper.Table] == 0 {
		c.dismissed[s.OldKeeper.Table] = c.w.now
	}
	for _, k := range s.Tails() {
		c.tailsRead[k.Table] = c.tailsRead[k.Table] || c.reaches(c.w.cell(k.Cell))
	}
}

func (c *modelCell) reportLogs(s fleet.Span, account *fleet.SpanReport) {
	for _, k := range s.Logs() {
		if k.Cell == c.name && !c.logsSilent {
			log := fleet.LogReport{Log: k.Table, Through: wallStart.Add(c.logged[k.Table]), Bytes: 100, Full: c.logsFull}
			if log.Verified = c.logged[k.Table] != 0 && !c.logsUnverified; c.logsHaveGaps {
				log.Start = log.Through
			}
			account.Logs = append(account.Logs, log)
		}
	}
	if s.Home.Cell != c.name {
		return
	}
	if s.Keeper != nil && s.Epoch == c.coldIn {
		account.WaitsFor, account.Behind, account.Waited = s.Keeper.Table, c.lacksLogged, c.w.now-c.coldSince
	} else if s.OldKeeper != nil && s.Standby != nil {
		since := c.dismissed[s.OldKeeper.Table]
		account.OldKeeperCovered = !c.coversNoLog && since != 0 && c.w.cell(s.Standby.Cell).flowed[s.Standby.Stream] > since
	}
	if i := slices.IndexFunc(s.Tails(), func(k fleet.Keeper) bool { return !c.tailsRead[k.Table] }); i >= 0 {
		account.AwaitsTail, account.Cuts, account.Enacted = s.Tails()[i].Table, nil, false
	}
}

var keptTable = adminapi.TableSpec{Name: "payments", Replicas: 3, WaitRemote: true}

// A keptSpan is a settled fleet, and one span of a table whose writes wait.
type keptSpan struct {
	*world
	t                     *testing.T
	id                    fleet.SpanID
	home, standby, keeper *modelCell
}

func newKeptSpan(t *testing.T, cells int) keptSpan {
	w := newWorld(1, t.Fatalf)
	t.Cleanup(w.scheduler.Close)
	w.elect()
	w.growTo(cells)
	w.mustSettle(time.Minute)
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, keptTable); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(time.Minute)
	s := (ledger{Map: w.stored}).spans(ofTable(keptTable.Name))[0]
	return keptSpan{w, t, s.ID, w.cell(s.Home.Cell), w.cell(s.Standby.Cell), w.cell(describeSpan(s).Keeper)}
}

func (k keptSpan) record() fleet.Span { return k.span(k.id) }

func (k keptSpan) expectKeepers(keeper, old string) {
	k.t.Helper()
	if s := describeSpan(k.record()); s.Keeper != keeper || s.OldKeeper != old {
		k.t.Fatalf("got %+v, and want the keeper %q and the old keeper %q", s, keeper, old)
	}
}

func (k keptSpan) failOver(c *modelCell, acceptUnknown bool) (adminapi.Failover, error) {
	req := adminapi.FailoverRequest{Cell: c.name, MaxLoss: time.Hour, AcceptUnknown: acceptUnknown, Partial: acceptUnknown}
	return perform[adminapi.Failover](k.world, MethodFailover, req)
}

func (k keptSpan) expectProblem(code, text string) {
	k.t.Helper()
	o, _ := perform[Overview](k.world, MethodOverview, nil)
	if !slices.ContainsFunc(o.Problems, func(p adminapi.Problem) bool { return p.Code == code && strings.Contains(p.Message, text) }) {
		k.t.Fatalf("no problem %s says %q: %+v", code, text, o.Problems)
	}
}

// checkKeepers checks a settled fleet of active cells.
func (w *world) checkKeepers() {
	for _, s := range w.stored.Spans {
		wants := s.Table == keptTable.Name && len(w.cells) > 2
		if (s.Keeper != nil) != wants || s.OldKeeper != nil || len(s.Tails()) > 0 {
			w.failf("the keepers are wrong: %+v", describeSpan(s))
		} else if region := func(c fleet.Copy) string { return w.cell(c.Cell).region }; wants && slices.Contains([]string{region(s.Home), region(s.Standby.Copy)}, region(s.Keeper.Copy)) {
			w.failf("the keeper is in no third region: %+v", describeSpan(s))
		}
	}
}

func TestKeepersAreInAThirdRegionAndOnlyWhereWritesWait(t *testing.T) {
	for _, cells := range []int{2, 3, 6} {
		k := newKeptSpan(t, cells)
		k.checkKeepers()
		if o, _ := perform[Overview](k.world, MethodOverview, nil); len(o.Problems) > 0 || (o.LogBytes[k.id] > 0) != (cells > 2) {
			t.Errorf("%d cells have the problems %+v, and logs of %v", cells, o.Problems, o.LogBytes)
		}
	}
}

func TestAlteringATableAddsAndDropsItsKeepers(t *testing.T) {
	k := newKeptSpan(t, 3)
	for _, step := range []struct {
		change adminapi.TableChange
		kept   bool
	}{
		{adminapi.TableChange{WaitRemote: new(false)}, false},
		{adminapi.TableChange{Keeper: new(true)}, true},
		{adminapi.TableChange{Keeper: new(false), NoStandby: new(true)}, false},
	} {
		step.change.Name = keptTable.Name
		if _, err := perform[adminapi.Progress](k.world, MethodAlterTable, step.change); err != nil {
			t.Fatal(err)
		}
		if k.mustSettle(time.Minute); (len(k.record().Logs()) > 0) != step.kept {
			t.Fatalf("after %+v, the span is %+v", step.change, describeSpan(k.record()))
		}
	}
}

func TestAnOldKeeperStaysUntilTheStandbyHasCaughtUp(t *testing.T) {
	k := newKeptSpan(t, 6)
	k.keeper.down, k.standby.down = true, true
	k.run(10 * time.Second)
	k.expectKeepers(k.keeper.name, "")
	k.expectProblem(CodeNoKeeper, "payments")
	k.run(10 * time.Second)
	next := k.cell(k.record().Keeper.Cell)
	if next.down {
		t.Fatalf("the keeper is still in %s", next.name)
	}
	next.down = true
	k.run(time.Minute)
	if s := k.record(); k.cell(s.Keeper.Cell).down || s.OldKeeper.Cell != next.name || len(s.EarlierKeepers) != 1 || s.EarlierKeepers[0].Cell != k.keeper.name || s.HomeHad == 0 {
		t.Fatalf("after a second dead keeper, got %+v", s)
	}
	k.standby.down, next.down, k.keeper.down = false, false, false
	k.cell(k.record().Home.Cell).coversNoLog = true
	k.run(5 * time.Second)
	rehearsal := adminapi.FailoverRequest{Cell: k.record().Home.Cell, MaxLoss: time.Hour, DryRun: true}
	if _, err := perform[adminapi.Failover](k.world, MethodFailover, rehearsal); codeOf(err) != adminapi.CodeUnknownLoss {
		t.Fatalf("a failover that could not read the first log gives %v", err)
	}
	k.cell(rehearsal.Cell).coversNoLog = false
	k.run(5 * time.Second)
	if s := k.record(); len(s.Logs()) != 1 || s.HomeHad != 0 || k.cell(s.Keeper.Cell).down {
		t.Fatalf("got %+v", describeSpan(s))
	}
}

func TestAKeeperSharesTheStandbysCellWhileTheOnlyThirdCellIsLost(t *testing.T) {
	k := newKeptSpan(t, 3)
	k.keeper.down = true
	k.run(5 * time.Second)
	if _, err := k.failOver(k.keeper, false); err != nil {
		t.Fatal(err)
	}
	k.run(time.Minute)
	k.expectKeepers(k.standby.name, "")
	for _, s := range (ledger{Map: k.stored}).spans(ofTable(keptTable.Name)) {
		if got := describeSpan(s); got.Standby == "" || got.Keeper != got.Standby {
			t.Errorf("got %+v", got)
		}
	}
	k.mend()
	k.run(time.Minute)
	k.checkKeepers()
}

func TestAKeeperThatDoesNotWorkIsDismissedForAWhile(t *testing.T) {
	k := newKeptSpan(t, 3)
	k.keeper.logsFull = true
	k.run(2 * time.Second)
	k.expectProblem(CodeKeeperFull, k.keeper.name)
	k.run(time.Minute)
	k.expectKeepers("", "")
	k.keeper.logsFull = false
	k.run(time.Minute)
	k.expectKeepers(k.keeper.name, "")
}

func TestAShunnedCellKeepsALogOnceTheStandbyIsSilent(t *testing.T) {
	k := newKeptSpan(t, 3)
	k.keeper.logsFull = true
	if !k.until(time.Minute, func() bool { return len(k.record().Logs()) == 0 }) {
		t.Fatalf("got %+v", k.record())
	}
	k.keeper.logsFull, k.standby.down = false, true
	k.run(liveFor + 2*time.Second)
	k.expectKeepers(k.keeper.name, "")
}

func TestAKeeperThatRestartsHasTimeToVerifyItsLog(t *testing.T) {
	k := newKeptSpan(t, 3)
	log := *k.record().Keeper
	k.keeper.down = true
	k.run(13 * time.Second)
	k.keeper.down, k.keeper.logsUnverified = false, true
	k.run(5 * time.Second)
	k.keeper.logsUnverified = false
	if k.run(time.Minute); k.record().Keeper == nil || *k.record().Keeper != log {
		t.Fatalf("got %+v", k.record())
	}
}

func TestADrainTakesTheLogsAway(t *testing.T) {
	k := newKeptSpan(t, 4)
	drained := func() bool {
		p, err := perform[adminapi.Progress](k.world, MethodDrain, adminapi.CellRequest{Cell: k.keeper.name})
		return err == nil && p.Done()
	}
	if !k.until(5*time.Minute, drained) || slices.ContainsFunc(k.stored.Spans, logIn(k.keeper.name)) {
		t.Fatalf("the drain left %+v", DescribeSpans(k.stored.Spans))
	}
}

func TestAWholeFailoverNamesAKeeperAtOnceAndFreesTheOldLog(t *testing.T) {
	k := newKeptSpan(t, 3)
	old := *k.record().Keeper
	k.home.down = true
	failover := begin[adminapi.Failover](k.world, MethodFailover, adminapi.FailoverRequest{Cell: k.home.name, MaxLoss: time.Hour})
	k.until(time.Minute, func() bool { return k.record().Epoch == 2 })
	if s := k.record(); !slices.Equal(s.Tails(), []fleet.Keeper{old}) || s.Keeper == nil || s.Keeper.Table == old.Table || s.WholeSince(0) {
		t.Fatalf("the span was promoted as %+v", s)
	}
	k.until(time.Minute, func() bool { return failover.done })
	if s := k.record(); failover.err != nil || !failover.reply.Whole || len(s.Logs()) != 1 || !s.WholeSince(0) {
		t.Fatalf("got %+v, %v, and the span %+v", failover.reply, failover.err, s)
	}
}

func TestAFailoverThatIsNotWholeNeedsAnOperatorsWord(t *testing.T) {
	for name, c := range map[string]struct {
		fault   func(keptSpan)
		code    string
		retired bool
	}{
		"silent":     {func(k keptSpan) { k.keeper.logsSilent = true }, adminapi.CodeKeeperUnreachable, true},
		"unverified": {func(k keptSpan) { k.keeper.logsUnverified = true }, adminapi.CodeUnknownLoss, false},
		"disjoint": {func(k keptSpan) {
			k.home.breakStreams(k.standby.name)
			k.keeper.logsHaveGaps = true
			k.run(time.Second)
		}, adminapi.CodeUnknownLoss, true},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeptSpan(t, 3)
			c.fault(k)
			k.home.down = true
			if _, err := k.failOver(k.home, false); codeOf(err) != c.code || !strings.Contains(err.Error(), "the keeper") {
				t.Fatalf("got %v", err)
			}
			reply, err := k.failOver(k.home, true)
			if s := k.record(); err != nil || reply.Whole || reply.Loss != nil || s.AwaitsCut() || s.WholeSince(0) || (len(s.RetiredLogs) > 0) != c.retired {
				t.Fatalf("got %+v, %v, and the span %+v", reply, err, s)
			}
		})
	}
}

func TestAStandingOrderWaitsForTheKeeper(t *testing.T) {
	k := newKeptSpan(t, 3)
	order := PolicyRequest{PolicyRequest: adminapi.PolicyRequest{After: 5 * time.Second, MaxLoss: time.Hour, For: time.Hour}, By: "ops"}
	if _, err := perform[adminapi.Policy](k.world, MethodPolicy, order); err != nil {
		t.Fatal(err)
	}
	k.home.down, k.keeper.logsUnverified = true, true
	k.run(time.Minute)
	k.expectProblem(adminapi.CodePolicyHolds, "writes that waited could be lost")
	k.keeper.logsUnverified = false
	if k.run(time.Minute); k.record().Epoch != 2 || !k.record().WholeSince(0) {
		t.Fatalf("got %+v", k.record())
	}
}

func TestANewHomeWaitsForItsTailUntilItIsAdopted(t *testing.T) {
	k := newKeptSpan(t, 3)
	k.home.down = true
	begin[adminapi.Failover](k.world, MethodFailover, adminapi.FailoverRequest{Cell: k.home.name, MaxLoss: time.Hour})
	k.until(time.Minute, func() bool { return len(k.current.record.Value.Failovers[k.home.name].Stated) > 0 })
	k.keeper.down = true
	if k.run(time.Minute); k.record().State() != fleet.Promoted {
		t.Fatalf("got %+v", k.record())
	}
	before := k.stored
	reply, err := k.adopt(k.standby.name)
	k.run(time.Second)
	if s := k.record(); err != nil || !slices.Contains(reply.KeptIn, k.keeper.name) || s.AwaitsCut() || s.WholeSince(0) || !s.RetiredCopies[0].Uncertain {
		t.Fatalf("got %+v, %v, and the span %+v", reply, err, s)
	}
	for _, m := range []*fleet.Map{k.stored.Merge(before), before.Merge(k.stored)} {
		events := FailoverEvents(m)
		if !reportFailovers(before, k.home.name).Whole || reportFailovers(m, k.home.name).Whole || len(events) != 2 ||
			!reflect.DeepEqual(events[:1], FailoverEvents(before)) || events[1].Outcome != adminapi.OutcomeNotWhole || events[1].Failover.Whole {
			t.Fatalf("the records were %+v, and are %+v, with the events %+v", before.Failovers, m.Failovers, events)
		}
	}
	k.expectProblem("unsalvaged", k.keeper.name+" keeps a log")
	listed := adminapi.NameRetiredLog(k.record(), k.record().RetiredLogs[0])
	_, err = perform[adminapi.Forgotten](k.world, MethodForget, adminapi.ForgetRequest{Cell: k.keeper.name, RetiredCopies: []adminapi.RetiredCopy{listed}})
	if err != nil || len(k.record().RetiredLogs) > 0 {
		t.Fatalf("got %v, and the span %+v", err, k.record())
	}
}

func TestAHomeThatIsBehindItsKeeperStaysClosedUntilItIsAdopted(t *testing.T) {
	k := newKeptSpan(t, 3)
	log := *k.record().Keeper
	k.home.coldIn, k.home.coldSince, k.home.lacksLogged = 1, k.now, true
	k.run(time.Minute)
	_, err := perform[adminapi.Adopted](k.world, MethodAdopt, adminapi.AdoptRequest{Cell: k.home.name, NotRestored: true})
	if codeOf(err) != fleet.CodeWentBack || k.record().Epoch != 1 {
		t.Fatalf("got %v, and the span %+v", err, k.record())
	}
	if _, err := k.adopt(k.home.name); err != nil || !slices.Equal(k.record().RetiredLogs, []fleet.RetiredLog{{Keeper: log, Epoch: 1}}) {
		t.Fatalf("got %v, and the span %+v", err, k.record())
	}
}

func TestAColdHomeOpensWithoutItsKeeperOnlyOnAnOperatorsWord(t *testing.T) {
	k := newKeptSpan(t, 4)
	k.home.coldIn, k.home.coldSince, k.keeper.down = 1, k.now, true
	k.run(time.Minute)
	if _, err := k.adopt(k.home.name); codeOf(err) != adminapi.CodeNotReady || k.record().Epoch != 1 {
		t.Fatalf("got %v, and the span %+v", err, k.record())
	}
	if _, err := k.failOver(k.keeper, true); err != nil {
		t.Fatal(err)
	}
	if k.run(10 * time.Second); k.record().Epoch != 2 || len(k.record().RetiredLogs) != 1 {
		t.Fatalf("got %+v", k.record())
	}
}

func TestAForgottenKeeperStillKeepsAFailoverFromBeingWhole(t *testing.T) {
	k := newKeptSpan(t, 4)
	k.standby.down, k.keeper.down = true, true
	k.run(5 * time.Second)
	k.failOver(k.keeper, true)
	if _, err := perform[adminapi.Forgotten](k.world, MethodForget, adminapi.ForgetRequest{Cell: k.keeper.name, All: true}); err != nil {
		t.Fatal(err)
	}
	k.run(10 * time.Second)
	if s := k.record(); s.OldKeeper == nil || !s.OldKeeper.IsLost() || logObstacle(s, terms{}, k.current.view.cells).Code != adminapi.CodeKeeperUnreachable {
		t.Fatalf("got %+v", s)
	}
	k.standby.down = false
	if k.run(10 * time.Second); k.record().OldKeeper != nil {
		t.Fatalf("got %+v", k.record())
	}
}

// The new cell has none of the old one's log.
func TestACellThatTakesAForgottenKeepersNameBeginsANewLog(t *testing.T) {
	k := newKeptSpan(t, 4)
	old := *k.record().Keeper
	k.keeper.down, k.home.coversNoLog = true, true
	k.run(5 * time.Second)
	k.failOver(k.keeper, true)
	if _, err := perform[adminapi.Forgotten](k.world, MethodForget, adminapi.ForgetRequest{Cell: k.keeper.name, All: true}); err != nil {
		t.Fatal(err)
	}
	heir := k.addCell(k.keeper.name, k.keeper.nodes)
	if !k.until(time.Minute, heir.registered) {
		t.Fatal("the new cell was not admitted")
	}
	k.run(10 * time.Second)
	s := k.record()
	if slices.Contains(s.Logs(), old) || s.OldKeeper == nil || logObstacle(s, terms{}, k.current.view.cells).Code != adminapi.CodeKeeperUnreachable {
		t.Fatalf("got %+v", s)
	}
}

func TestACandidateThatIsNeverVerifiedHoldsUpNoFailoverAndLeavesNoOldKeeper(t *testing.T) {
	k := newKeptSpan(t, 3)
	k.keeper.logsUnverified = true
	if !k.until(5*time.Minute, func() bool { return hasCandidate(k.record()) }) {
		t.Fatalf("got %+v", k.record())
	}
	k.expectKeepers("", "")
	k.expectProblem(CodeNoKeeper, "payments")
	if reply, err := perform[adminapi.Failover](k.world, MethodFailover, adminapi.FailoverRequest{Cell: k.home.name, MaxLoss: time.Hour, DryRun: true}); !reply.Whole {
		t.Fatalf("got %+v, %v", reply, err)
	}
	if k.until(time.Minute, func() bool { return !hasCandidate(k.record()) }); len(k.record().Logs()) > 0 {
		t.Fatalf("got %+v", k.record())
	}
}

func TestALogBeginsAsACandidateThoughANewLeaderHasYetToHearFromTheStandby(t *testing.T) {
	k := newKeptSpan(t, 3)
	k.keeper.logsUnverified = true
	if !k.until(5*time.Minute, func() bool { return len(k.record().Logs()) == 0 }) {
		t.Fatalf("got %+v", k.record())
	}
	k.home.cutFromDirectory = true // So the next log is left to the next leader.
	k.run(2 * time.Minute)
	k.home.cutFromDirectory, k.standby.cutFromDirectory = false, true
	k.elect()
	if !k.until(liveFor, func() bool { return k.record().Keeper != nil }) {
		t.Fatalf("got %+v", k.record())
	}
	k.home.down, k.standby.cutFromDirectory = true, false
	if reply, err := k.failOver(k.home, false); !reply.Whole {
		t.Fatalf("got %+v, %v", reply, err)
	}
}

func TestStatusNamesTheHomesWhoseKeepersAreUnverified(t *testing.T) {
	k := newKeptSpan(t, 3)
	for _, k.keeper.logsUnverified = range []bool{false, true} {
		if o, _ := perform[Overview](k.world, MethodOverview, nil); slices.Contains(o.UnverifiedLogs, k.home.name) != k.keeper.logsUnverified {
			t.Errorf("got %q", o.UnverifiedLogs)
		}
	}
}

// Each record is also held to fleet.Span.CheckFollows.
func TestKeepersSettleAfterFaultsAndCommandsInAnyOrder(t *testing.T) {
	eachBackfill(t, 3, func(t *testing.T, w *world) {
		w.elect()
		w.growTo(3)
		w.mustSettle(time.Minute)
		perform[adminapi.Progress](w, MethodCreateTable, keptTable)
		for i := 0; i < 30 && !t.Failed(); i++ {
			w.disturb()
			w.run(time.Duration(w.rand.ExpFloat64() * float64(6*time.Second)))
		}
		w.mend()
		w.run(shunInSilences * w.current.cfg.Pace.Silence)
		w.checkKeepers()
	})
}
