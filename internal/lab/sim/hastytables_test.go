package sim

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these steps a hasty operator creates, alters and drops tables, while visitors write to them. A visitor stays with the
// table that it began on, so receipts.sendFor finds any copy that outlives its drop.

const (
	tableCreatedAgain  Happening = "name of a dropped table used again"
	droppedWithRetired Happening = "table dropped with a retired copy"
)

// hastyTables are few, so that names are used again.
var hastyTables = []string{"table1", "table2"}

type tableChanger struct {
	*hastyOperator
	dropped map[string]fleet.Incarnation // By name: one more than the latest that a drop may have been meant for.
}

func (o *hastyOperator) changeTables() hastyPart {
	c := tableChanger{o, map[string]fleet.Incarnation{}}
	if o.chance(0.3) {
		c.create(nil)
		o.settle()
	}
	return hastyPart{steps: []func(*site){c.create, c.alter, c.alter, c.drop}, check: c.check}
}

func (c tableChanger) create(*site) { c.createNamed(pick(c.dice, hastyTables...)) }

func (c tableChanger) createNamed(name string) {
	_, err := ask[adminapi.Progress](c.directory, directory.MethodCreateTable, adminapi.TableSpec{Name: name, Replicas: 3})
	if c.step("create %s: %v", name, err); err == nil && c.chronicle.Map.DropsOf(name) > 0 {
		c.note(tableCreatedAgain, nil)
	}
}

func (c tableChanger) alter(s *site) {
	change := pick(c.dice,
		adminapi.TableChange{Home: &s.region},
		adminapi.TableChange{Home: new(""), Regions: &[]string{s.region}},
		adminapi.TableChange{NoStandby: new(true), WaitRemote: new(false), LagLimit: new(adminapi.Millis(0))},
		adminapi.TableChange{NoStandby: new(false), Regions: &[]string{}},
		adminapi.TableChange{WaitRemote: new(c.chance(0.7))},
		adminapi.TableChange{LagLimit: new(pick[adminapi.Millis](c.dice, 0, 3000, 3000))},
		adminapi.TableChange{Feed: new(pick[adminapi.Millis](c.dice, 0, 2000, 600_000))},
	)
	change.Name = pick(c.dice, c.spansOfKeys()...).Table
	_, err := ask[adminapi.Progress](c.directory, directory.MethodAlterTable, change)
	if c.step("alter %s: %v", jsonOf(change), err); err == nil {
		c.note(tableAltered, nil)
	}
}

// drop often creates the table again at once.
func (c tableChanger) drop(*site) {
	spans := slices.DeleteFunc(c.spansOfKeys(), func(s fleet.Span) bool { return !slices.Contains(hastyTables, s.Table) })
	if len(spans) == 0 {
		c.create(nil)
		return
	}
	span := pick(c.dice, spans...)
	req, err := ask[directory.DropRequest](c.directory, directory.MethodPrepareDrop, span.Table)
	if err != nil {
		return
	}
	_, err = ask[adminapi.Progress](c.directory, directory.MethodDropTable, req)
	c.step("drop %s: %v", span.Table, err)
	if refusal, failed := errors.AsType[*adminapi.Error](err); failed && refusal.Kind == adminapi.Refused {
		return
	}
	c.dropped[span.Table] = max(c.dropped[span.Table], span.Incarnation+1)
	if c.note(tableDropped, nil); len(span.RetiredCopies) > 0 {
		c.note(droppedWithRetired, nil)
	}
	if c.chance(0.6) {
		c.wait(c.around(100*ms, 3*time.Second))
		c.createNamed(span.Table)
	}
}

// check fails if a table is gone unasked, has a key of an earlier one of its name, or is not where its policy says.
func (c tableChanger) check() {
	c.settle()
	keys := map[string]bool{}
	for _, s := range c.spansOfKeys() {
		c.checkPolicy(s.Table)
		for key := range c.rows(s, s.Home) {
			keys[key] = true
		}
	}
	for _, r := range c.all {
		if c.isDropped(r) {
			c.must(r.span.Incarnation < c.dropped[r.table], "nobody dropped the table of %v", r)
			c.must(!keys[r.key], "a key has outlived the drop of its table: %v", r)
		}
	}
	// The checks that end every run expect a standby wherever there is a second cell.
	for _, table := range c.chronicle.Map.Tables {
		if table.Regions != nil {
			c.insist(directory.MethodAlterTable, adminapi.TableChange{Name: table.Name, Regions: &[]string{}})
		}
	}
}

func jsonOf(v any) string {
	text, _ := json.Marshal(v) // Plain data.
	return string(text)
}
