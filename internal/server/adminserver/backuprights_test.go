package adminserver

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

var backedUp = backup.Part{Cell: "east-1", Bounds: keyspace.Whole(100)}

// withOneRange returns a server whose one range has a given clock and some rows, and counts the steps that reach it.
func withOneRange(cfg Config, clock kv.Timestamp, steps *int) *Server {
	cfg.Name, cfg.Addr, cfg.Cell = "east-1", "east-1:1", healthyCell{}
	cfg.Transfer = func(context.Context, string, kv.Command, time.Duration) kv.Result {
		*steps++
		report, _ := json.Marshal(eval.Report{Verdict: eval.Done, Last: backedUp.Bounds.Last, Clock: clock})
		return kv.Result{Items: []kv.Item{{Value: append(codec.AppendBytes(nil, report), "rows"...)}}}
	}
	return New(cfg)
}

func withRole(ctx context.Context, role access.Role) context.Context {
	return access.With(ctx, access.Grant{Roles: []access.Role{role}})
}

func TestAMarkRaisesAClockOnlyToADateThatTheFleetHasReached(t *testing.T) {
	now := time.Now()
	present, ahead := kv.TimestampOf(now), kv.TimestampOf(now.AddDate(1, 0, 0))
	steps := 0
	d := withOneRange(Config{Now: func() time.Time { return now }}, ahead, &steps)
	expect := func(s eval.Step, want eval.Verdict) {
		t.Helper()
		before := steps
		s.Bounds = backedUp.Bounds
		reply, err := d.step(withRole(t.Context(), access.RoleBackup), backup.StepRequest{Cell: backedUp.Cell, Step: s})
		if sent := steps > before; err != nil || reply.Verdict != want || sent != (want == eval.Done) {
			t.Errorf("%+v got %q, %v, and reached the range: %v; want %q", s, reply.Verdict, err, sent, want)
		}
	}
	mark := func(atLeast kv.Timestamp) eval.Step {
		return eval.Step{Verb: eval.Mark, At: atLeast + 1, AtLeast: atLeast}
	}
	expect(mark(ahead), eval.Missed)
	expect(eval.Step{Verb: eval.Look}, eval.Done)
	expect(mark(present), eval.Done)
	expect(mark(ahead), eval.Done)
	expect(mark(ahead+1), eval.Missed)
	expect(mark(kv.MaxTimestamp-1), eval.Missed)
}

func TestANodeUploadsOnlyToStorageThatAnAdminChose(t *testing.T) {
	var puts atomic.Int32
	storage := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		puts.Add(1)
		w.Header().Set("ETag", "piece")
	}))
	defer storage.Close()
	for _, c := range []struct {
		role    access.Role
		listed  []string
		allowed bool
	}{
		{access.RoleBackup, nil, false},
		{access.RoleBackup, []string{storage.URL[:len(storage.URL)-1]}, false},
		{access.RoleBackup, []string{storage.URL}, true},
		{access.RoleAdmin, nil, true},
	} {
		d := withOneRange(Config{BackupStorage: c.listed}, 1, new(int))
		req := backup.PieceRequest{URL: storage.URL + "/backups/file", Cursor: backup.Cursor{Part: backedUp}, Size: 8 << 20, Rate: 1e9}
		_, err := d.uploadPiece(withRole(t.Context(), c.role), req)
		if sent := puts.Swap(0) > 0; sent != c.allowed || hasCode(err, backup.CodeStorageUnlisted) == c.allowed {
			t.Errorf("the role %s, with the storage %v listed, got %v; the upload was sent: %v", c.role, c.listed, err, sent)
		}
	}
}
