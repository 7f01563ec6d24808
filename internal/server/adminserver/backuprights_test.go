package adminserver

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/cell"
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

// A cellWithATable stands alone.
type cellWithATable struct{ healthyCell }

func (cellWithATable) Refresh(context.Context) (*cell.Map, error) {
	return &cell.Map{Name: backedUp.Cell, Tables: []cell.Table{{ID: backedUp.Bounds.Table, Name: "orders"}}}, nil
}

// Each mark comes to a node that has seen no step before, as it may behind a load balancer.
func TestAMarkRaisesAClockOnlyToADateThatTheFleetHasReached(t *testing.T) {
	now := time.Now()
	present, ahead := kv.TimestampOf(now), kv.TimestampOf(now.AddDate(1, 0, 0))
	const refused = -1
	for asked, want := range map[kv.Timestamp]kv.Timestamp{
		present: present, present.Add(time.Second): present, ahead: ahead, ahead + 1: ahead, ahead.Add(time.Minute): refused, kv.MaxTimestamp - 1: refused,
	} {
		mark := eval.Step{Verb: eval.Mark, Bounds: backedUp.Bounds, At: asked + 1, AtLeast: asked}
		allowed := mark
		allowed.AtLeast = want
		d, marks := withOneRange(Config{Now: func() time.Time { return now }}, ahead, new(int)), 0
		toRange := d.cfg.Transfer
		d.cfg.Cell, d.cfg.Transfer = cellWithATable{}, func(ctx context.Context, cellName string, cmd kv.Command, timeout time.Duration) kv.Result {
			if reflect.DeepEqual(cmd, allowed.Command(nil)) {
				marks++
			} else if !reflect.DeepEqual(cmd, eval.Step{Verb: eval.Look, Bounds: backedUp.Bounds}.Command(nil)) {
				t.Errorf("for a mark of %d, the range got %+v", asked, cmd)
			}
			return toRange(ctx, cellName, cmd, timeout)
		}
		reply, err := d.step(withRole(t.Context(), access.RoleBackup), backup.StepRequest{Cell: backedUp.Cell, Step: mark})
		if err != nil || (reply.Verdict == eval.Missed) != (want == refused) || (marks == 0) != (want == refused) {
			t.Errorf("a mark of %d got %q, %v, and reached the range %d times", asked, reply.Verdict, err, marks)
		}
	}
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
