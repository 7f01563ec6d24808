//go:build e2e

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func smallFleet(t *testing.T, flags ...string) shell {
	return newFleet(t, append([]string{"--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--dead-after=1h"}, flags...)...)
}

// A tappedFleet passes a backup's calls to any node, and lets a test meddle with its steps.
type tappedFleet struct {
	finder adminapi.Finder
	tap    func(*eval.Step)
}

func (f tappedFleet) Call(ctx context.Context, method string, request, reply any) error {
	if req, ok := request.(backup.StepRequest); ok {
		f.tap(&req.Step)
		request = req
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute) // The tap may have used its time up.
	defer cancel()
	return adminapi.Client{Addr: f.finder.Addrs[rand.IntN(len(f.finder.Addrs))], Token: f.finder.Token}.Call(ctx, method, request, reply)
}

func (sh shell) tapped(tap func(*eval.Step)) backup.Fleet {
	finder, err := sh.fleet().Finder()
	sh.must(err)
	return tappedFleet{finder, tap}
}

func codeOf(err error) string {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		return failure.Code
	}
	return ""
}

// backUp waits out the cut of an earlier backup, which a slow machine may not have let it release.
func backUp(ctx context.Context, fleet backup.Fleet, dir string) error {
	for deadline := time.Now().Add(fleettest.Patience); ; time.Sleep(time.Second) {
		_, err := backup.Create(ctx, fleet, backup.Folder(dir), backup.Options{Progress: func(backup.Progress) {}, Notice: func(string) {}})
		if codeOf(err) != backup.CodeRunning || time.Now().After(deadline) {
			return err
		}
	}
}

// backUpAround makes a backup that stands still while something happens: every range
// has the cut, and none has been read beyond its first page.
func (sh shell) backUpAround(dir string, happen func()) error {
	reached, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	reach, resume := sync.OnceFunc(func() { close(reached) }), sync.OnceFunc(func() { close(resumed) })
	defer resume()
	fleet := sh.tapped(func(s *eval.Step) {
		if s.Verb == eval.Read && s.Key != nil {
			reach()
			<-resumed
		}
	})
	go func() { result <- backUp(sh.t.Context(), fleet, dir) }()
	select {
	case <-reached:
	case err := <-result:
		sh.t.Fatalf("the backup ended without a second page: %v", err)
	}
	happen()
	resume()
	return <-result
}

const ballastKeys = 400

// ballast returns rows that fill several pages of each range. One is as large as can be, and one is empty.
func ballast(i int) (key string, value []byte, expires time.Time) {
	if value = make([]byte, []int{kv.MaxValueSize, 0, 6000}[min(i, 2)]); i%3 == 0 {
		expires = time.Unix(4e9+int64(i), 0)
	}
	rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value)
	return fmt.Sprintf("{%d}\xff%d", i/2, i), value, expires
}

func (sh shell) eachBallast(do func(key string, value []byte, expires time.Time) error) {
	sh.t.Helper()
	var group errgroup.Group
	group.SetLimit(16)
	for i := range ballastKeys {
		group.Go(func() error { return do(ballast(i)) })
	}
	sh.must(group.Wait())
}

func (sh shell) addBallast() {
	table := sh.table("default")
	sh.eachBallast(func(key string, value []byte, expires time.Time) error {
		_, err := table.Put(sh.t.Context(), key, value, client.AllowEmpty(), client.Until(expires))
		return err
	})
}

func (sh shell) expectRestored(sequences []*sequence) {
	sh.t.Helper()
	table := sh.table("default")
	sh.eachBallast(func(key string, value []byte, expires time.Time) error {
		got, err := table.Get(sh.t.Context(), key)
		if err == nil && (!got.Found || !bytes.Equal(got.Value, value) || !got.Expires.Equal(expires)) {
			err = fmt.Errorf("%q has %d bytes and expires at %v; want %d and %v", key, len(got.Value), got.Expires, len(value), expires)
		}
		return err
	})
	for _, broken := range sh.brokenSequences(sequences) {
		sh.t.Error(broken)
	}
}

func TestABackupIsOneCutThroughSplitsMovesAndDeaths(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 9)()
	sh, dir := smallFleet(t), t.TempDir()
	sh.addBallast()
	sequences, stop := sh.startSequences("k")
	sh.must(sh.backUpAround(dir, func() {
		sh.run("backup", "create", t.TempDir()).fails(3, "backup_running")
		sh.awaitLap(sequences)
		before := len(sh.ok("ranges").list("ranges"))
		sh.ok("dev", "add", "--nodes=3")
		sh.eventually("ranges have split", func() bool { return len(sh.ok("ranges").list("ranges")) > before })
		sh.awaitSettled()
		sh.ok("dev", "kill", "east-1/rack-1")
		sh.awaitLap(sequences)
	}))
	stop()
	sh.ok("dev", "down")

	restored := smallFleet(t)
	restored.ok("backup", "restore", dir)
	restored.expectRestored(sequences)
}

// The upper ranges get a later cut than the rest, as if each were copied in its own time.
// On a machine so slow that nobody writes between the two, it tries again with a wider gap.
func TestARetryAfterARestoreIsAppliedOnce(t *testing.T) {
	t.Parallel()
	source, dir := smallFleet(t), t.TempDir()
	take := func(sh shell, order string) (values []any) {
		for i := range 20 { // The keys are in several ranges.
			values = append(values, sh.insist("add", fmt.Sprint("sold-", i), "--by=1", "--request-id="+order).object()["value"])
		}
		return values
	}
	source.addBallast()
	before := take(source, "before")
	dated := "--request-id=" + kv.RequestID{Born: kv.TimestampOf(time.Now()), Session: 1}.String()
	source.insist("add", "sold-0", "--by=0", dated)
	var after []any
	source.must(source.backUpAround(dir, func() { after = take(source, "after the cut") }))
	source.ok("dev", "down", "--destroy")

	target := smallFleet(t)
	target.ok("backup", "restore", dir).has(`{"keys": %d}`, ballastKeys+20)
	if first, second := take(target, "before"), take(target, "after the cut"); !slices.Equal(first, before) || !slices.Equal(second, after) {
		t.Errorf("the retries got %v and %v, and not %v and %v", first, second, before, after)
	}
	target.run("add", "sold-0", "--by=0", dated).fails(4, "request_id_too_old")
	for i := range 20 {
		target.ok("get", fmt.Sprint("sold-", i)).has(`{"value": "2"}`)
	}
}

func TestAfterARestoreIntoAnEmptiedTableNoRetryClaimsAWriteThatItLacks(t *testing.T) {
	t.Parallel()
	sh, dir := smallFleet(t, "--cells=2"), t.TempDir()
	sh.ok("table", "create", "small", "--spans=shared")
	sh.ok("table", "create", "neighbor", "--spans=shared")
	add := func(table, id string) reply {
		return sh.run("add", "sold", "--by=1", "--table="+table, "--request-id="+id)
	}
	tables := []string{"default", "small"}
	for _, table := range tables {
		sh.insist("add", "sold", "--by=1", "--table="+table, "--request-id=before")
	}
	sh.ok("backup", "create", dir)
	dated := kv.RequestID{Born: kv.TimestampOf(time.Now()), Session: 1}.String()
	add("neighbor", "later").exits(0)
	for _, table := range tables {
		add(table, "later").exits(0)
		add(table, dated).exits(0)
		sh.ok("delete", "sold", "--table="+table)
		sh.ok("backup", "restore", dir, "--table="+table).has(`{"kept": 0}`)
	}
	check := func() {
		for _, table := range tables {
			sh.insist("get", "sold", "--table="+table).has(`{"value": "1"}`)
			add(table, "before").has(`{"value": 1}`).says("its first answer")
			add(table, "later").fails(4, "request_id_too_old")
			add(table, dated).fails(4, "request_id_too_old")
		}
		add("neighbor", "later").has(`{"value": 1}`).says("its first answer")
	}
	check()
	for _, cell := range []string{"east-1", "west-1"} {
		if sh.ok("locate", "sold").object()["home"] == cell {
			sh.ok("cell", "drain", cell)
			break
		}
	}
	check()
}

func TestAResumedRestoreCountsTheKeysThatClientsWroteMeanwhile(t *testing.T) {
	t.Parallel()
	sh, dir := smallFleet(t), t.TempDir()
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		sh.ok("put", key, "old")
	}
	sh.ok("backup", "create", dir)
	for _, key := range keys {
		sh.ok("delete", key)
	}
	sh.interruptRestore(dir, eval.Find)
	sh.ok("put", "a", "new", "--request-id=meanwhile")
	sh.ok("backup", "restore", dir).has(`{"resumed": true, "keys": 3, "kept": 1}`)
	sh.ok("put", "a", "new", "--request-id=meanwhile").says("its first answer")
	sh.ok("get", "a").has(`{"value": "new"}`)
}

// slowToEnd lets something happen just before a restore's last call.
type slowToEnd struct {
	backup.Fleet
	happen func()
}

func (f slowToEnd) Call(ctx context.Context, method string, request, reply any) error {
	if method == backup.MethodEndRestore.Name {
		f.happen()
	}
	return f.Fleet.Call(ctx, method, request, reply)
}

func TestNoRunOfARestoreBringsBackADeletedKey(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, cells, spans string }{{"alone", "1", ""}, {"own spans", "2", "own"}, {"shared", "2", "shared"}} {
		t.Run(c.name, func(t *testing.T) {
			sh, dir := smallFleet(t, "--cells="+c.cells), t.TempDir()
			create := func(table string) {
				if c.spans == "" {
					sh.insist("table", "create", table)
				} else {
					sh.insist("table", "create", table, "--spans="+c.spans)
				}
			}
			create("coupons")
			sh.insist("put", "a", "unspent", "--table=coupons")
			sh.ok("backup", "create", dir)
			sh.ok("delete", "a", "--table=coupons")
			create("neighbor")
			refusesRemovals := func() {
				t.Helper()
				sh.run("delete", "a", "--table=coupons").fails(3, "forbidden")
				sh.run("put", "a", "spent", "--ttl=1s", "--table=coupons").fails(3, "forbidden")
				sh.insist("delete", "a", "--table=neighbor")
			}

			sh.interruptRestore(dir, eval.Find)
			refusesRemovals()
			if c.spans != "" {
				sh.ok("cell", "drain", "east-1")
				refusesRemovals()
			}
			sh.ok("backup", "abandon")
			sh.insist("delete", "a", "--table=coupons").has(`{"found": true}`)

			// The first run is overtaken just before its end. The second must load again, since a cell may have lost keys meanwhile.
			quiet, loads := backup.Options{Progress: func(backup.Progress) {}, Notice: func(string) {}}, new(atomic.Bool)
			overtake := sync.OnceFunc(func() {
				refusesRemovals()
				second, err := backup.Plan(t.Context(), sh.tapped(func(s *eval.Step) { loads.CompareAndSwap(false, s.Verb == eval.Load) }), backup.Folder(dir), quiet)
				sh.must(err)
				if sh.must(second.Run(t.Context())); !loads.Load() {
					t.Error("the second run loaded nothing")
				}
				sh.ok("delete", "a", "--table=coupons").has(`{"found": true}`)
			})
			first, err := backup.Plan(t.Context(), slowToEnd{sh.tapped(func(*eval.Step) {}), overtake}, backup.Folder(dir), quiet)
			sh.must(err)
			if err := first.Run(t.Context()); codeOf(err) != "restore_overtaken" {
				t.Errorf("the first run ended in %v", err)
			}
			sh.ok("put", "a", "new", "--if-absent", "--table=coupons")
		})
	}
}

func TestAResumedRestoreDisownsTheIDsThatItsFirstRunDidNotReach(t *testing.T) {
	t.Parallel()
	for _, cells := range []string{"--cells=1", "--cells=2"} {
		t.Run(cells, func(t *testing.T) {
			sh, dir := smallFleet(t, cells), t.TempDir()
			sh.insist("put", "a", "old")
			sh.ok("backup", "create", dir)
			for _, id := range []string{"first", "second"} { // The second restore must not take the first one's progress for its own.
				sh.ok("put", "a", "new", "--request-id="+id)
				sh.ok("delete", "a")
				sh.ok("delete", "b")
				sh.interruptRestore(dir, eval.Disown)
				sh.ok("put", "b", "meanwhile")
				sh.interruptRestore(dir, eval.Find)
				sh.ok("put", "b", "later", "--request-id=after-"+id)
				sh.ok("backup", "restore", dir).has(`{"resumed": true}`)
				sh.run("put", "a", "new", "--request-id="+id).fails(4, "request_id_too_old")
				sh.ok("put", "b", "later", "--request-id=after-"+id).says("its first answer")
			}
		})
	}
}

// An interruptedFleet ends a run in place of taking some step.
type interruptedFleet struct {
	backup.Fleet
	at        eval.Verb
	interrupt func()
}

func (f interruptedFleet) Call(ctx context.Context, method string, request, reply any) error {
	if req, ok := request.(backup.StepRequest); ok && req.Step.Verb == f.at {
		f.interrupt()
		return context.Canceled
	}
	return f.Fleet.Call(ctx, method, request, reply)
}

// interruptRestore runs a restore until it is about to take a step.
func (sh shell) interruptRestore(dir string, at eval.Verb) {
	sh.t.Helper()
	ctx, interrupt := context.WithCancel(sh.t.Context())
	defer interrupt()
	doomed := interruptedFleet{sh.tapped(func(*eval.Step) {}), at, interrupt}
	run, err := backup.Plan(ctx, doomed, backup.Folder(dir), backup.Options{Progress: func(backup.Progress) {}, Notice: func(string) {}})
	if sh.must(err); run.Run(ctx) == nil {
		sh.t.Fatal("the run was not interrupted")
	}
}

func TestABrokenCutIsCaught(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 6)()
	sh := smallFleet(t)
	sequences, stop := sh.startSequences("k")
	defer stop()
	for gap := time.Second; gap < time.Minute; gap *= 3 {
		dir := t.TempDir()
		err := backUp(t.Context(), sh.tapped(func(s *eval.Step) {
			if s.At != 0 && s.Bounds.Last > keyspace.Whole(0).Middle() {
				s.At = s.At.Add(gap)
			}
		}), dir)
		sh.must(err)
		restored := smallFleet(t)
		restored.ok("backup", "restore", dir)
		if broken := restored.brokenSequences(sequences); len(broken) > 0 {
			t.Logf("%d of %d sequences are broken: %s", len(broken), len(sequences), broken[0])
			return
		}
		restored.ok("dev", "down")
	}
	t.Error("the check passed backups with two cuts")
}

func TestBackupsGoBetweenACellAndAFleet(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 15)()
	cell, ofCell, ofFleet := smallFleet(t), t.TempDir(), t.TempDir()
	cell.addBallast()
	cell.ok("table", "create", "carts")
	cell.ok("put", "--table=carts", "cart-1", "a lamp")
	cell.ok("backup", "create", ofCell).has(`{"keys": %d}`, ballastKeys+1).says("reading: 100%")
	cell.run("backup", "create", ofCell).fails(2, "folder_not_empty")
	cell.run("backup", "restore", ofCell).fails(3, "table_not_empty")
	cell.ok("dev", "down", "--destroy")
	cell.ok("backup", "verify", ofCell)

	fleet := smallFleet(t, "--cells=3", "--tls", "--binary="+fleettest.LargeFleetBinary(t))
	fleet.subtest("only an admin may", func(sh shell) { sh.refuseWeakToken(ofCell) })
	fleet.subtest("a damaged backup changes nothing", func(sh shell) { sh.refuseDamaged(ofCell) })
	fleet.subtest("an interrupted restore is repeated", func(sh shell) { sh.restoreTwice(ofCell) })

	fleet.ok("table", "create", "orders", "--regions=east,west", "--lag-limit=1m")
	sequences, stop := fleet.startSequences("k")
	creating := fleet.start("backup", "create", ofFleet, "--rate=256KiB")
	creating.awaitOutput("reading: ")
	fleet.ok("dev", "kill", "east-1/rack-1", "west-1/rack-2", "directory/east")
	creating.end(syscall.Signal(0)).exits(0)
	stop()
	fleet.ok("dev", "up", "--detach")
	acrossDrain := t.TempDir()
	fleet.must(fleet.backUpAround(acrossDrain, func() { fleet.ok("cell", "drain", "east-1") }))
	for _, action := range []string{"backup create", "backup restore", "backup restored"} {
		fleet.eventually("the event log has "+action, func() bool { return strings.Contains(fleet.ok("events").stdout, `"`+action+`"`) })
	}
	fleet.ok("dev", "down")

	for _, dir := range []string{ofFleet, acrossDrain} {
		cell = smallFleet(t)
		cell.ok("backup", "restore", dir).says("table orders keeps only the replicas")
		cell.expectRestored(sequences)
		cell.ok("get", "--table=carts", "cart-1").has(`{"value": "a lamp"}`)
		cell.ok("dev", "down", "--destroy")
	}
}

func (sh shell) refuseWeakToken(dir string) {
	token := "--token=" + sh.ok("token", "create", "shop", "--role=write:default").object()["token"].(string)
	for _, args := range [][]string{{"backup", "create", sh.t.TempDir(), token}, {"backup", "restore", dir, token}} {
		sh.eventually("the token is known, and too weak", func() bool { return strings.Contains(sh.run(args...).exits(3).stdout, `"forbidden"`) })
	}
}

func (sh shell) refuseDamaged(dir string) {
	files, _ := filepath.Glob(filepath.Join(dir, "rows", "*"))
	for code, spoil := range map[string]func(copy string) error{
		"backup_damaged":    func(copy string) error { return os.Truncate(strings.Replace(files[0], dir, copy, 1), 100) },
		"backup_incomplete": func(copy string) error { return os.Remove(strings.Replace(files[len(files)-1], dir, copy, 1)) },
	} {
		spoilt := sh.t.TempDir()
		sh.must(errors.Join(os.CopyFS(spoilt, os.DirFS(dir)), spoil(spoilt)))
		sh.run("backup", "verify", spoilt).fails(1, code)
		sh.run("backup", "restore", spoilt).fails(2, code)
	}
	sh.ok("backup", "restore", dir, "--dry-run").has(`{"restored": false, "resumed": false, "created": [{"name": "carts"}]}`)
	sh.ok("table", "list").has(`{"tables": [{"name": "default"}]}`)
}

func (sh shell) restoreTwice(dir string) {
	restoring, table := sh.start("backup", "restore", dir, "--rate=1B"), sh.table("default")
	sh.eventually("some keys are restored", func() bool {
		return slices.ContainsFunc(rand.Perm(ballastKeys)[:20], func(i int) bool {
			key, _, _ := ballast(i)
			got, _ := table.Get(sh.t.Context(), key)
			return got.Found
		})
	})
	restoring.end(syscall.SIGINT).exits(4).says("Run the same command again")
	sh.ok("backup", "restore", dir).has(`{"restored": true, "resumed": true}`)
	sh.expectRestored(nil)
	sh.eventually("a standby has the keys", func() bool { return sh.run("get", "--table=carts", "cart-1", "--remote").exit == 0 })
	sh.run("backup", "restore", dir).fails(3, "table_not_empty")
}

func TestOfTwoRestoresThatFoundTheFleetEmptyOnlyOneGoesAhead(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 3)()
	sh, monday, tuesday := smallFleet(t), t.TempDir(), t.TempDir()
	fleet := sh.tapped(func(*eval.Step) {})
	for dir, stock := range map[string]string{monday: "10", tuesday: "9"} {
		sh.ok("put", "stock", stock)
		sh.must(backUp(t.Context(), fleet, dir))
	}
	sh.ok("delete", "stock")

	late, err := backup.Plan(t.Context(), fleet, backup.Folder(monday), backup.Options{Progress: func(backup.Progress) {}, Notice: func(string) {}})
	sh.must(err)
	sh.ok("backup", "restore", tuesday)
	if err := late.Run(t.Context()); codeOf(err) != "restore_overtaken" {
		t.Fatalf("the restore that was overtaken ended in %v", err)
	}
	sh.ok("get", "stock").has(`{"value": "9"}`)

	sh.ok("delete", "stock") // The refusal has left no claim behind.
	sh.ok("backup", "restore", monday).has(`{"resumed": false}`)
	sh.ok("get", "stock").has(`{"value": "10"}`)
}

func TestARunThatOutlastsItsRestoreUndoesNoDelete(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 3)()
	sh, dir := smallFleet(t), t.TempDir()
	sh.ok("put", "order", "paid")
	sh.ok("backup", "create", dir)
	sh.ok("delete", "order")

	overtaken := false
	slow := sh.tapped(func(s *eval.Step) {
		if s.Verb == eval.Load && s.Fence != (eval.Fence{}) && !overtaken {
			overtaken = true
			sh.ok("backup", "restore", dir).has(`{"resumed": true}`)
			sh.ok("delete", "order").has(`{"found": true}`)
		}
	})
	first, err := backup.Plan(t.Context(), slow, backup.Folder(dir), backup.Options{Progress: func(backup.Progress) {}, Notice: func(string) {}})
	sh.must(err)
	if err := first.Run(t.Context()); codeOf(err) != "restore_overtaken" {
		t.Errorf("the first run ended in %v", err)
	}
	sh.ok("put", "order", "new", "--if-absent")
}

func TestADryRunRefusesARestoreThatLacksNodes(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 15)()
	large, dir := smallFleet(t, "--nodes=5", "--domains=5"), t.TempDir()
	large.ok("table", "create", "carts")
	large.ok("table", "create", "orders", "--replicas=5")
	large.ok("backup", "create", dir)
	large.ok("dev", "down", "--destroy")

	for cells, code := range map[string]string{"--cells=1": "too_few_domains", "--cells=2": "no_cell"} {
		small := smallFleet(t, cells)
		small.run("backup", "restore", dir, "--dry-run").fails(3, code)
		small.run("backup", "restore", dir).fails(3, code)
		small.ok("table", "create", "orders")
		small.ok("backup", "restore", dir, "--dry-run")
		if tables := small.ok("table", "list").stdout; strings.Contains(tables, "carts") {
			t.Errorf("a dry run or a refused restore made a table: %s", tables)
		}
		small.ok("dev", "down", "--destroy")
	}
}

func TestTheEventLogSaysDoneOnlyOfWhatIsDone(t *testing.T) {
	t.Parallel()
	defer fleettest.Room(t, 3)()
	sh := smallFleet(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if backUp(ctx, sh.tapped(func(*eval.Step) { cancel() }), t.TempDir()) == nil {
		t.Fatal("the canceled backup succeeded")
	}
	whole := t.TempDir()
	sh.must(backUp(t.Context(), sh.tapped(func(*eval.Step) {}), whole))
	id := sh.ok("backup", "verify", whole).object()["id"]
	sh.run("node", "drain", "east-1-n1", "--timeout=2s") // Its replicas have nowhere to go.

	var done []string
	for _, e := range sh.ok("events").list("events") {
		action := e["action"].(string)
		if e["outcome"] == "done" && (strings.HasPrefix(action, "backup") || action == "node drain") {
			done = append(done, fmt.Sprint(action, " ", e["subject"]))
		}
	}
	if want := fmt.Sprint("backup created ", id); len(done) != 1 || done[0] != want {
		t.Errorf("the log says that %q are done, and only %q is", done, want)
	}
}
