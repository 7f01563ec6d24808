package adminserver

import (
	"bytes"
	"context"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/backup"
)

// The directory accepts only a claim that has its own count of ended restores, which is zero while its map has no record.
func TestAFleetCountsEndedRestoresByItsMapAndNotByAnOldRow(t *testing.T) {
	do := func(_ context.Context, _ string, cmd kv.Command) kv.Result {
		if bytes.Equal(cmd.Ops[0].Key, restoringKey) {
			return kv.Result{Items: []kv.Item{{Found: true, Value: []byte("unfinished")}, {Found: true, Version: 77}}}
		}
		return kv.Result{Items: []kv.Item{{Value: []byte(`{"body": {}}`)}}}
	}
	m := healthyFleetView().Map
	d := New(Config{Name: "east-1", Cell: healthyCell{}, Directory: []string{"directory:1"}, Map: func() *fleet.Map { return m }, Do: do})
	if held, err := d.readRestores(t.Context()); err != nil || held != (backup.Claim{Backup: "unfinished"}) {
		t.Errorf("the claim is %+v, with the error %v", held, err)
	}
}
