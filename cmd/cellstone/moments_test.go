//go:build e2e

package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/momentcheck"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// pause returns a time that is well after every earlier write, and well before every later one.
func pause() string {
	time.Sleep(500 * time.Millisecond)
	defer time.Sleep(500 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

func (sh shell) expectRows(table, want string) {
	sh.t.Helper()
	var rows []string
	for _, item := range sh.ok("scan", "", "--all", "--table="+table).list("items") {
		rows = append(rows, fmt.Sprint(item["key"], "=", item["value"]))
	}
	if slices.Sort(rows); strings.Join(rows, " ") != want {
		sh.t.Errorf("table %s has %q, and should have %q", table, rows, want)
	}
}

func TestAFeedStartsFromATime(t *testing.T) {
	t.Parallel()
	sh := smallFleet(t, "--cells=1")
	sh.ok("table", "create", "prices", "--feed=1h")
	sh.ok("put", "early", "1", "--table=prices")
	between := pause()
	sh.ok("put", "late", "2", "--table=prices")
	for since, want := range map[string][]string{between: {"late"}, "10m": {"early", "late"}} {
		if got := sh.ok("changes", "--table=prices", "--since="+since).changedKeys(); !slices.Equal(got, want) {
			t.Errorf("since %s the feed has %v", since, got)
		}
	}
	since, _ := time.Parse(time.RFC3339, between)
	resp, err := changesOverGRPC(t, sh.fleet())(t.Context(), &pb.ChangesRequest{Table: "prices", Since: timestamppb.New(since)})
	if sh.must(err); len(resp.Changes) != 1 || resp.Changes[0].GetKey() != "late" {
		t.Errorf("gRPC gave %v", resp)
	}
	resp, err = changesOverGRPC(t, sh.fleet())(t.Context(), &pb.ChangesRequest{Table: "prices", Since: timestamppb.New(time.Time{})})
	if sh.must(err); len(resp.Changes) != 2 {
		t.Errorf("since the year 1, gRPC gave %v", resp)
	}
	sh.run("changes", "--table=prices", "--since=2999-01-01T00:00:00Z").exits(2).says("future")
	sh.run("changes", "--table=prices", "--since=yesterday").exits(2)
	sh.ok("table", "alter", "default", "--feed=1h")
	sh.run("changes", "--since=10m").fails(2, "cursor_too_old").says("turned on after")
}

func TestAChainOfBackupsRestoresWhatItCoversAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	sh, dir := smallFleet(t, "--cells=2"), t.TempDir()
	tables := []string{"own", "shared"}
	each := func(args ...string) {
		for _, table := range tables {
			sh.insist(append(args, "--table="+table)...)
		}
	}
	for _, table := range tables {
		sh.ok("table", "create", table, "--feed=1h", "--spans="+table)
	}
	sh.ok("table", "create", "neighbor", "--feed=1h", "--spans=shared")
	sh.insist("put", "uncounted", "1", "--table=neighbor")
	token := sh.ok("token", "create", "nightly", "--role=backup").field("token")
	increment := func() reply { return sh.insist("backup", "create", dir, "--incremental", "--token="+token) }
	each("put", "kept", "1")
	each("put", "changed", "1")
	each("put", "deleted", "1")
	tooEarly := pause()
	sh.ok("backup", "create", dir)
	each("put", "changed", "2")
	each("delete", "deleted")
	each("add", "sold", "--by=1", "--request-id=first")
	before := pause()
	each("put", "changed", "3")
	increment().has(`{"incremental": true, "keys": 0, "changes": 8, "in_full": ["default"]}`).says("no feed")
	each("put", "new", "1")
	increment().has(`{"changes": 2}`)
	sh.ok("backup", "verify", dir)

	restore := func(args ...string) reply { return sh.run(append([]string{"backup", "restore", dir}, args...)...) }
	for _, table := range tables {
		restore("--table="+table, "--as=before-"+table, "--at="+before).exits(0).has(`{"keys": 3}`)
		sh.expectRows("before-"+table, "changed=2 kept=1 sold=1")
	}
	for _, at := range []string{tooEarly, "0s", "2999-01-01T00:00:00Z"} {
		restore("--table=own", "--as=never", "--at="+at).fails(2, "time_not_covered")
	}
	restore("--table=default", "--as=never", "--at="+before).fails(2, "time_not_covered").says("no feed")
	sh.run("backup", "restore", filepath.Join(dir, "increments", "000002"), "--table=own", "--as=never").fails(2, "backup_incomplete")
	sh.subtest("a broken chain", func(sh shell) { sh.refuseBrokenChain(dir) })
	sh.subtest("the role", func(sh shell) { sh.refuseBackupRole(dir, token) })

	// Under its own name, a table answers a retry of a write that only an increment has.
	for _, table := range tables {
		sh.ok("table", "drop", table, "--yes")
		restore("--table=" + table).exits(0)
		sh.insist("add", "sold", "--by=1", "--request-id=first", "--table="+table).has(`{"value": 1}`)
		sh.expectRows(table, "changed=3 kept=1 new=1 sold=1")
	}
	increment().says("Table own got a full backup, since its feed has a gap")
	sh.ok("table", "drop", "own", "--yes")
	restore("--table=own", "--at="+before).exits(0)
	sh.run("add", "sold", "--by=1", "--request-id=first", "--table=own").fails(4, "request_id_too_old")
	sh.expectRows("own", "changed=2 kept=1 sold=1")
}

func (sh shell) refuseBrokenChain(dir string) {
	changes, _ := filepath.Glob(filepath.Join(dir, "increments", "000001", "rows", "changes-*"))
	refuse := func(code string) {
		sh.run("backup", "verify", dir).fails(1, code)
		refusals := 0
		for _, table := range []string{"own", "shared"} { // A file of changes is only one table's.
			if strings.Contains(sh.run("backup", "restore", dir, "--table="+table, "--as=never", "--dry-run").stdout, code) {
				refusals++
			}
		}
		if refusals == 0 {
			sh.t.Errorf("no restore was refused with %s", code)
		}
	}
	for _, name := range []string{changes[0], filepath.Join(dir, "manifest.json"), filepath.Join(dir, "increments", "000001", "manifest.json"), filepath.Join(dir, "increments", "000002", "manifest.json")} {
		whole, err := os.ReadFile(name)
		sh.must(err)
		sh.must(os.WriteFile(name, whole[:len(whole)-2], 0o600))
		refuse("backup_damaged")
		sh.must(os.Remove(name))
		refuse("backup_incomplete")
		sh.must(os.WriteFile(name, whole, 0o600))
	}
}

func (sh shell) refuseBackupRole(dir, token string) {
	sh.run("backup", "restore", dir, "--table=own", "--as=never", "--token="+token).fails(3, "forbidden")
	sh.run("get", "kept", "--table=own", "--token="+token).fails(3, "forbidden")
	addrs, err := sh.fleet().Addrs()
	sh.must(err)
	node := adminapi.Client{Addr: addrs[0], Token: token}
	layout, err := backup.MethodLayout.Call(sh.t.Context(), node, nil)
	sh.must(err)
	for _, verb := range []eval.Verb{eval.Load, eval.Forget, eval.Disown} {
		step := backup.StepRequest{Cell: layout.Parts[0].Cell, Step: eval.Step{Verb: verb, Bounds: layout.Parts[0].Bounds}}
		if _, err := backup.MethodStep.Call(sh.t.Context(), node, step); codeOf(err) != "forbidden" {
			sh.t.Errorf("the step %q got %v", verb, err)
		}
	}
}

func TestAnInventoryIsRestoredBesideItselfAsItWasBeforeABadRelease(t *testing.T) {
	t.Parallel()
	sh, dir := smallFleet(t, "--cells=2"), t.TempDir()
	sh.ok("inventory", "create", "default", "--keep=1s")
	sh.ok("inventory", "alter", "default", "--feed=1h")
	sh.insist("stock", "add", "mug", "--by=10")
	place := func(units int) string {
		id := sh.insist("cart", "new").field("id")
		sh.insist("cart", "place", id, fmt.Sprint("mug=", units))
		return id
	}
	inBase := place(1)
	sh.ok("backup", "create", dir)
	sh.insist("stock", "add", "mug", "--by=5")
	archived := place(2)
	sh.eventually("both orders are in the archive", func() bool { return len(sh.ok("scan", "", "--all", "--table=default:archive").list("items")) == 2 })
	recent := place(3)
	sh.insist("cart", "return", archived, "mug=1", "--request-id=unwanted")
	sh.insist("cart", "return", recent, "mug=1", "--request-id=broken", "--no-restock")
	before := pause()
	for _, id := range []string{inBase, archived, recent} {
		sh.insist("cart", "cancel", id)
	}
	later := place(4)
	sh.insist("stock", "add", "mug", "--by=100")
	sh.ok("backup", "create", dir, "--incremental").has(`{"keys": 0, "in_full": ["default"]}`)

	if r := sh.ok("backup", "restore", dir, "--inventory=default", "--as=before", "--at="+before); strings.Contains(r.stderr, "Repaired") {
		t.Errorf("nothing was oversold, and the restore said: %s", r.stderr)
	}
	for _, id := range []string{inBase, archived, recent} {
		sh.ok("cart", "get", id, "--inventory=before").has(`{"state": "placed"}`)
		sh.ok("cart", "get", id).has(`{"state": "canceled"}`)
	}
	sh.run("cart", "get", later, "--inventory=before").exits(1)
	sh.ok("stock", "get", "mug", "--inventory=before").has(`{"available": 10}`)
	sh.ok("inventory", "check", "before")
	sh.ok("backup", "restore", dir, "--inventory=default", "--as=last")
	sh.ok("stock", "get", "mug", "--inventory=last").has(`{"available": 110}`)
	again := t.TempDir() // The shards of "last" have been opened by a repair.
	sh.ok("backup", "create", again)
	sh.ok("backup", "restore", again, "--inventory=last", "--as=again").has(`{"kept": 0}`)
	sh.run("backup", "restore", dir, "--inventory=default").fails(3, "table_not_empty")
	sh.run("backup", "restore", dir, "--inventory=none", "--as=never").fails(1, "unknown_inventory")
}

// startMomentWriters returns what stops them, and gives their record.
func (sh shell) startMomentWriters(table *client.Table) (stop func() momentcheck.Record) {
	const writers = 7
	var mu sync.Mutex
	var running sync.WaitGroup
	record := momentcheck.Record{}
	ctx, cancel := context.WithCancel(sh.t.Context())
	for first := range writers {
		running.Go(func() {
			for number := first; ctx.Err() == nil; number += writers {
				var ops []client.Op
				keys, values := momentcheck.Write(number)
				for i, key := range keys {
					if ops = append(ops, client.Put(key, []byte(values[i]))); values[i] == "" {
						ops[i] = client.Delete(key)
					}
				}
				call, end := context.WithTimeout(context.Background(), time.Second)
				if result, err := table.Txn(call, ops); err == nil {
					mu.Lock()
					record[number] = int64(result.Items[0].Version)
					mu.Unlock()
				}
				end()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() momentcheck.Record { cancel(); running.Wait(); return record }
	sh.t.Cleanup(func() { stop() })
	return stop
}

func (sh shell) momentRows(table string) map[string]momentcheck.Row {
	rows := map[string]momentcheck.Row{}
	for item, err := range sh.table(table).ScanAll(sh.t.Context(), "", client.AcrossTags("")) {
		sh.must(err)
		rows[item.Key] = momentcheck.Row{Value: string(item.Value), Version: int64(item.Version)}
	}
	return rows
}

func TestMomentsInABucketAreWhatClientsSawThroughKillsAndAFailover(t *testing.T) {
	defer fleettest.Room(t, 12)()
	s3 := startS3(t)
	sh := smallFleet(t, "--cells=3").withEnv(s3.env()...)
	sh.ok("table", "alter", "default", "--feed=1h")
	stop := sh.startMomentWriters(sh.table("default"))
	token := sh.ok("token", "create", "nightly", "--role=backup").field("token")
	create := []string{"backup", "create", "s3://backups/shop", "--incremental", "--token=" + token}
	var cuts []time.Time
	backUp := func() reply {
		r := sh.insist(create...)
		cut, err := time.Parse(time.RFC3339, r.field("cut"))
		sh.must(err)
		cuts = append(cuts, cut)
		return r
	}
	backUp().has(`{"incremental": false}`).says("full backup")
	sh.ok("dev", "kill", "west-1/rack-1")
	backUp().has(`{"incremental": true}`)
	sh.ok("dev", "up", "--detach")

	// The command dies with all but its manifest written.
	reached := make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	s3.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, "manifest.json") {
			honest.ServeHTTP(w, r)
			return
		}
		reach()
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	doomed := sh.start(create...)
	<-reached
	doomed.end(syscall.SIGKILL)
	s3.meddle.Store(nil)

	// east-1's streams stall, so that a backup has writes which the failover then drops.
	sh.ok("dev", "cut", "east-1", "--from", "west-1")
	sh.ok("dev", "cut", "east-1", "--from", "north-1")
	backUp().has(`{"incremental": true}`)
	sh.ok("dev", "kill", "east-1")
	sh.insist("cell", "failover", "east-1", "--max-loss=10m")
	backUp().has(`{"incremental": true}`)
	record := stop()
	sh.ok("backup", "verify", "s3://backups/shop")

	kept, dropped, err := record.Survivors(sh.momentRows("default"))
	if sh.must(err); dropped == 0 {
		t.Error("the failover dropped no acknowledged write")
	}
	moments := []time.Time{cuts[2], cuts[3]}
	for i := range cuts[1:] {
		moments = append(moments, cuts[i].Add(cuts[i+1].Sub(cuts[i])/2).Truncate(time.Millisecond))
	}
	for i, at := range moments {
		name := fmt.Sprint("moment-", i)
		sh.insist("backup", "restore", "s3://backups/shop", "--table=default", "--as="+name, "--at="+at.Format(time.RFC3339Nano))
		sh.must(kept.Check(at.UnixMicro(), sh.momentRows(name)))
	}
	t.Logf("%d writes were acknowledged, and the failover dropped %d", len(record), dropped)
}
