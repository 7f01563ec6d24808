package adminserver

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The directory accepts only a claim that has its own count of ended restores, which is zero while its map has no record.
func TestAFleetCountsEndedRestoresByItsMapAndNotByAnOldRow(t *testing.T) {
	do := func(_ context.Context, _ string, cmd kv.Command) kv.Result {
		if bytes.Equal(cmd.Ops[0].Key, restoringKey) {
			return kv.Result{Items: []kv.Item{{Found: true, Value: []byte("unfinished")}, {Found: true, Version: 77}, {}, {}}}
		}
		return kv.Result{Items: []kv.Item{{Value: []byte(`{"body": {}}`)}}}
	}
	m := healthyFleetView().Map
	d := New(Config{Name: "east-1", Cell: healthyCell{}, Directory: []string{"directory:1"}, Map: func() *fleet.Map { return m }, Do: do})
	if held, err := d.readRestores(t.Context()); err != nil || held != (backup.Claim{Backup: "unfinished"}) {
		t.Errorf("the claim is %+v, with the error %v", held, err)
	}
}

func TestATableIsNotDroppedWhileItsFleetIsBeingRestored(t *testing.T) {
	do := func(_ context.Context, _ string, cmd kv.Command) kv.Result {
		if cmd.Ops[0].Kind != kv.Call {
			return kv.Result{Items: make([]kv.Item, len(cmd.Ops))} // A fleet writes no row.
		}
		var body any = struct{}{}
		if actor.MethodOf(&cmd) == directory.MethodRestores {
			body = fleet.Restores{Backup: "unfinished"}
		}
		reply, _ := json.Marshal(map[string]any{"body": body})
		return kv.Result{Items: []kv.Item{{Value: reply}}}
	}
	m := healthyFleetView().Map
	d := New(Config{Name: "east-1", Cell: healthyCell{}, Directory: []string{"directory:1"}, Map: func() *fleet.Map { return m }, Do: do})
	if _, err := d.dropTable(t.Context(), adminapi.DropRequest{Name: "orders"}); !hasCode(err, backup.CodeRestoring) {
		t.Errorf("the drop got %v", err)
	}
}

// A fencedCell stands alone, and notes whether a drop would have passed its controller's fence.
type fencedCell struct {
	healthyCell
	restoresBegun uint64
	dropped       bool
}

func (c *fencedCell) Refresh(context.Context) (*cell.Map, error) {
	return new(cell.Map), nil
}

func (c *fencedCell) FenceDrops(context.Context) error {
	c.restoresBegun++
	return nil
}

func (c *fencedCell) DropTable(_ context.Context, _ adminapi.DropRequest, check func() error) (adminapi.None, error) {
	prepared := c.restoresBegun
	err := check()
	c.dropped = err == nil && prepared == c.restoresBegun
	return nil, err
}

func TestALoneCellDropsNoTableIfARestoreBeginsJustAfterTheCheck(t *testing.T) {
	for _, races := range []bool{false, true} {
		var d *Server
		do := func(ctx context.Context, _ string, cmd kv.Command) kv.Result {
			if isCheck := cmd.Ops[0].Kind == kv.Get; isCheck && races {
				if _, err := d.beginRestore(ctx, backup.Claim{Backup: "new"}); err != nil {
					t.Fatal(err)
				}
			}
			return kv.Result{Items: make([]kv.Item, len(cmd.Ops))}
		}
		c := new(fencedCell)
		d = New(Config{Name: "east-1", Cell: c, Do: do})
		if _, err := d.dropTable(t.Context(), adminapi.DropRequest{Name: "orders"}); err != nil || c.dropped == races {
			t.Errorf("if a restore's racing is %v, the table's being dropped is %v, with the error %v", races, c.dropped, err)
		}
	}
}
