package engine

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A jobChange is one accepted request about the service "web".
type jobChange func(*Shard)

func submitting(id string, priority int) jobChange {
	return func(d *Shard) {
		req := serviceRequest(id, 0)
		req.Spec.Priority = priority
		d.Submit(req)
		d.DateRequest("web", false)
	}
}

func scaling(count int) jobChange {
	return func(d *Shard) {
		d.Scale("web", count)
		d.DateRequest("web", true)
	}
}

func stopping(d *Shard) {
	d.Stop("web")
	d.DateRequest("web", false)
}

// storedAfter opens a shard's rows at some time, makes changes a second apart, and returns the rows that they touched.
func storedAfter(t *testing.T, rows []kv.Item, wall time.Duration, changes ...jobChange) ([]kv.Item, StoredJob) {
	d := reopen(t, rows, 1, wall).shard
	for _, change := range changes {
		d.board.wall = d.board.wall.Add(time.Second)
		change(d)
	}
	d.touch(row{"web", jobRow})
	d.touch(headerRow)
	rows = rowsOf(d)
	stored, err := ParseJob(rows[1].Key, rows[1].Value)
	if err != nil {
		t.Fatal(err)
	}
	return rows, stored
}

func TestAHomeCoversAKeptJobOnlyIfItLacksNoRequestThatStillMatters(t *testing.T) {
	create, update := submitting("create", 1), submitting("update", 2)
	for name, c := range map[string]struct {
		kept, home []jobChange // What each copy had after they parted.
		covered    bool
	}{
		"nothing changed":                  {covered: true},
		"the home has updated it":          {home: []jobChange{update}, covered: true},
		"the home has scaled it":           {home: []jobChange{scaling(3)}, covered: true},
		"the home has reused the name":     {home: []jobChange{stopping, submitting("again", 1)}, covered: true},
		"an update was lost":               {kept: []jobChange{update}},
		"and the job was scaled since":     {kept: []jobChange{update}, home: []jobChange{scaling(3)}},
		"and an old request was repeated":  {kept: []jobChange{update}, home: []jobChange{create}},
		"and it was made again":            {kept: []jobChange{update}, home: []jobChange{submitting("again", 2)}, covered: true},
		"and the job was stopped since":    {kept: []jobChange{update}, home: []jobChange{stopping}, covered: true},
		"a scaling was lost":               {kept: []jobChange{scaling(3)}},
		"and a later one overruled it":     {kept: []jobChange{scaling(3)}, home: []jobChange{scaling(4)}, covered: true},
		"a stop was lost":                  {kept: []jobChange{stopping}},
		"and the job was updated since":    {kept: []jobChange{stopping}, home: []jobChange{update}},
		"a later job of the name was lost": {kept: []jobChange{stopping, submitting("lost", 1)}, home: []jobChange{stopping}},
		"and the name was reused since":    {kept: []jobChange{stopping, submitting("lost", 1)}, home: []jobChange{stopping, submitting("again", 1)}},
	} {
		shared, _ := storedAfter(t, nil, 0, create)
		_, kept := storedAfter(t, shared, time.Minute, c.kept...)
		if _, home := storedAfter(t, shared, time.Hour, c.home...); home.Covers(kept) != c.covered {
			t.Errorf("%s: covered is %v", name, !c.covered)
		}
	}
}

func TestOnlyTheRowInAJobsOwnShardIsSalvaged(t *testing.T) {
	own, other := ShardOf("web"), ShardOf("web")%Shards+1
	for key, want := range map[string]bool{
		own.Tag() + "/web": true, own.Tag() + "/web/0": false, own.Tag() + "/": false, own.Tag() + "seal": false, other.Tag() + "/web": false,
	} {
		if IsJobKey([]byte(key)) != want {
			t.Errorf("IsJobKey(%q) is %v", key, !want)
		}
	}
}

func TestTheSpecOfADroppedJobIsAJobFile(t *testing.T) {
	spec := serviceRequest("", 2).Spec
	spec.Env, spec.Ports, spec.Memory = map[string]string{"GREETING": "# $HOME\tü"}, job.List[string]{"http"}, 1<<30
	stored := StoredJob{partRecord{Job: Job{Spec: spec}}}
	stored.record.Spec.Delegation.Tables = job.TableAccess{Read: job.List[string]{"orders"}}
	file, _ := json.Marshal(stored.Dropped(1).Spec)
	if parsed, err := job.Parse(file); err != nil || !reflect.DeepEqual(parsed, spec) {
		t.Errorf("%s was read as %+v, %v", file, parsed, err)
	}
}
