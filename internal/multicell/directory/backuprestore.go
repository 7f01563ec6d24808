package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These methods keep the record of the backup that is being restored. Each answers with the fleet.Restores then in force.
const (
	MethodRestores     = "restores"      // It takes nothing.
	MethodBeginLoading = "begin-loading" // It takes a fleet.Restores, and does nothing unless that one is under way.
	MethodBeginFills   = "begin-fills"   // It takes Fills, and does nothing unless that run has the claim.
	MethodBeginRestore = "begin-restore" // It takes a fleet.Restores, and does nothing unless so many have ended, and no other or later run is under way.
	MethodEndRestore   = "end-restore"   // It takes a backup's ID, and does nothing unless that one is under way.
	MethodEndRun       = "end-run"       // The same, but it takes a fleet.Restores, and does nothing if a later run has begun.
)

// RestoreTimeout is how long all but the first two may take.
const RestoreTimeout = actor.Timeout + witnessPatience

// restores does not let a new or restored directory deny a restore before the cells have had their say.
func (d *draft) restores(struct{}) (fleet.Restores, error) {
	if len(d.Map.Cells) == 0 || !d.informed() {
		return fleet.Restores{}, errUninformed
	}
	return d.Map.Restores, nil
}

func (d *draft) beginRestore(req fleet.Restores) (fleet.Restores, error) {
	held, err := d.restores(struct{}{})
	takesOver := held.Backup == req.Backup && req.Run > held.Run
	if err != nil || held.Ended != req.Ended || held.Backup != "" && !takesOver {
		return held, err
	}
	if takesOver {
		d.Map.Restores.Run, d.changed = req.Run, true
		return d.Map.Restores, nil
	}
	if err := d.checkHeard(""); err != nil {
		return held, err
	}
	d.Map.Restores = fleet.Restores{Ended: held.Ended, Backup: req.Backup, Era: d.Map.Era, Run: max(held.Run, req.Run)}
	d.tell("the restore of backup "+req.Backup+" has begun", fleet.Span{})
	return d.Map.Restores, nil
}

func (d *draft) beginLoading(req fleet.Restores) (fleet.Restores, error) {
	held, err := d.restores(struct{}{})
	if err != nil || held.Backup == "" || held.Backup != req.Backup || held.Ended != req.Ended || held.Loading || !held.Allows(req.Run) {
		return held, err
	}
	d.Map.Restores.Loading, d.changed = true, true
	return d.Map.Restores, nil
}

// Fills names the tables that a run of a restore is going to load. See kv.Fill.
type Fills struct {
	Run    uint64   `json:"run"`
	Tables []string `json:"tables"`
}

func (d *draft) beginFills(req Fills) (fleet.Restores, error) {
	held, err := d.restores(struct{}{})
	if err != nil || req.Run == 0 || !held.Allows(req.Run) {
		return held, err
	}
	var revised fleet.Map
	for _, name := range slices.Compact(slices.Sorted(slices.Values(req.Tables))) {
		if table, found := d.Map.Table(name); found && table.FilledBy != held.Present() {
			table.FilledBy, table.Revision = held.Present(), (table.Revision + 1).In(d.Map.Era)
			revised.Tables = append(revised.Tables, table)
		} else if table, found := d.Map.SharedTable(name); found && table.FilledBy != held.Present() {
			table.FilledBy, table.Revision = held.Present(), (table.Revision + 1).In(d.Map.Era)
			revised.SharedTables = append(revised.SharedTables, table)
		}
	}
	if len(revised.Tables)+len(revised.SharedTables) > 0 {
		d.Map = d.Map.Merge(&revised)
		d.tell("the restore of backup "+held.Backup+" has closed tables to deletes", fleet.Span{})
	}
	return held, nil
}

func (d *draft) endRestore(backup string) (fleet.Restores, error) {
	return d.endRun(fleet.Restores{Backup: backup})
}

func (d *draft) endRun(req fleet.Restores) (fleet.Restores, error) {
	held, err := d.restores(struct{}{})
	if err != nil {
		return held, err
	}
	if req.Backup == "" || held.Backup != req.Backup || !held.Allows(req.Run) {
		return held, d.checkHeard("") // A cell that is unheard may know that it is still under way.
	}
	d.Map.Restores = fleet.Restores{Ended: held.Ended + 1, Run: held.Run}
	d.tell("the restore of backup "+req.Backup+" has ended", fleet.Span{})
	return d.Map.Restores, nil
}

// lastingDecision is a decision that is answered only once a cell has stored it too, so that a new directory learns of it.
func lastingDecision[Request, Reply any](d *Directory, rule func(*draft, Request) (Reply, error)) actor.Method {
	return actor.Typed(func(t *actor.Task, req Request) (Reply, error) {
		reply, err := decide(t, d, rule, req)
		if err != nil {
			return reply, err
		}
		if _, stored := d.storeAtWitnesses(t, 1); !stored {
			return reply, adminapi.Errorf(adminapi.Unknown, CodeNoWitness, "the directory has stored the change, but no cell has yet")
		}
		return reply, nil
	})
}
