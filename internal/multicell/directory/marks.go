package directory

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Each cell's fleet.CellMarks have a row of their own, so they neither fill the ledger nor wait for it. A mark stays true
// however late it is stored, so the rows need no owner.

func marksKey(cellName string) []byte { return []byte("{directory}marks/" + cellName) }

func execOnMarks(t *actor.Task, op kv.Op) kv.Result {
	return t.Exec(fleet.DirectoryCell, kv.Command{Table: cell.GroupTable, Ops: []kv.Op{op}}, actor.Timeout)
}

// storeMarks serves fleet.MethodStoreMarks. It leaves the last of the disks' space to the ledger.
func (d *Directory) storeMarks(t *actor.Task, marks fleet.CellMarks) (none struct{}, _ error) {
	if d.record.DisksExhausted() {
		return none, actor.ErrDiskFull
	}
	if result := execOnMarks(t, kv.Op{Kind: kv.Put, Key: marksKey(marks.Cell), Value: marks.Encoded}); result.Code != kv.OK {
		return none, fmt.Errorf("storing the marks of %s: %v %s", marks.Cell, result.Code, result.Detail)
	}
	return none, nil
}

// storedMarks returns nil if the row cannot be read just now. The cell then asks again with its next report.
func storedMarks(t *actor.Task, cellName string) *fleet.CellMarks {
	result := execOnMarks(t, kv.Op{Kind: kv.Get, Key: marksKey(cellName)})
	if result.Code != kv.OK {
		return nil
	}
	return &fleet.CellMarks{Cell: cellName, Encoded: result.Items[0].Value}
}
