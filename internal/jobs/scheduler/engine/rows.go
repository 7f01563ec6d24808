package engine

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A ShardID is from 1 to Shards. A cell that stands alone has only the first.
type ShardID int

// Shards is how many a fleet has.
const Shards = fleet.JobShards

// ShardOf returns the head of the jobs that have a name, in a fleet.
func ShardOf(name string) ShardID { return 1 + ShardID(xxhash.Sum64String(name)%Shards) }

// Tag returns what all of a shard's keys start with.
func (id ShardID) Tag() string { return fleet.JobShardTag(int(id) - 1) }

// Position returns where a shard lies in the table of jobs.
func (id ShardID) Position() keyspace.Position { return keyspace.PositionOf([]byte(id.Tag())) }

// Prefix returns what the keys of a shard's rows start with.
func (id ShardID) Prefix() []byte { return []byte(id.Tag() + "/") }

const (
	format   = 1
	pageSize = 16 // Tasks in a row.
)

// A row is a shard's header, a job, or one page of a job's tasks. Each is JSON,
// compressed. A page that is absent, or is of another job, holds zero Tasks.
type row struct {
	job  string
	page int
}

const jobRow = -1

var headerRow = row{page: jobRow}

type page struct {
	Serial job.LeaseEpoch `json:"serial"`
	Tasks  []Task         `json:"tasks"`
}

func (d *Shard) touch(r row) Change {
	d.dirty[r] = true
	d.changed++
	return d.changed
}

// Changed returns the shard's last change, and the last that is stored.
func (d *Shard) Changed() (last, saved Change) { return d.changed, d.saved }

// Changes returns the writes that store the shard as of a change. They need not
// be made at once, but must be made in order: a page may count on its job's row,
// and a job on the header.
func (d *Shard) Changes() (writes []kv.Op, through Change) {
	for _, r := range slices.SortedFunc(maps.Keys(d.dirty), compareRows) {
		op := kv.Op{Kind: kv.Delete, Key: append(d.ID.Prefix(), r.job...)}
		if r.page != jobRow {
			op.Key = fmt.Appendf(op.Key, "/%d", r.page)
		}
		if value := d.value(r); value != nil {
			text, _ := json.Marshal(value) // Plain data.
			op.Kind, op.Value = kv.Put, snappy.Encode(nil, text)
		}
		writes = append(writes, op)
	}
	d.dirty = map[row]bool{}
	return writes, d.changed
}

func compareRows(a, b row) int {
	return cmp.Or(strings.Compare(a.job, b.job), cmp.Compare(a.page, b.page))
}

// Saved says that what Changes returned is stored.
func (d *Shard) Saved(through Change) { d.saved = through }

func (d *Shard) value(r row) any {
	switch p := d.parts[r.job]; {
	case r == headerRow:
		d.header.Format = format
		return d.header
	case p == nil || r.page != jobRow && r.page*pageSize >= len(p.tasks):
		return nil
	case r.page == jobRow:
		return p.partRecord
	default:
		page := page{Serial: p.Serial}
		for _, t := range p.tasks[r.page*pageSize : min((r.page+1)*pageSize, len(p.tasks))] {
			page.Tasks = append(page.Tasks, t.Task)
		}
		return page
	}
}

// decode takes rows in the order of their keys, in which a job comes before its pages.
func (d *Shard) decode(rows []kv.Item) error {
	for _, item := range rows {
		text, err := snappy.Decode(nil, item.Value)
		if err == nil {
			err = d.decodeRow(string(item.Key[len(d.ID.Prefix()):]), text)
		}
		if err != nil {
			return fmt.Errorf("reading %s: %w", item.Key, err)
		}
	}
	return nil
}

func (d *Shard) decodeRow(key string, text []byte) error {
	name, number, isPage := strings.Cut(key, "/")
	switch {
	case isPage:
		return d.decodePage(name, number, text)
	case name == "":
		err := json.Unmarshal(text, &d.header)
		if d.header.Format > format {
			return fmt.Errorf("it has format %d, and this version reads up to %d", d.header.Format, format)
		}
		return err
	}
	p := d.newPart()
	err := json.Unmarshal(text, &p.partRecord)
	if d.parts[name] = p; len(p.Guests) > 0 {
		d.owing[name] = true
	}
	p.index()
	return err
}

func (d *Shard) decodePage(name, number string, text []byte) error {
	var page page
	n, err := strconv.Atoi(number)
	if err = cmp.Or(err, json.Unmarshal(text, &page)); err != nil {
		return err
	}
	p := d.parts[name]
	if p == nil || p.Serial != page.Serial || p.Final != nil {
		d.touch(row{name, n})
		return nil
	}
	p.grow(n*pageSize + len(page.Tasks))
	for i, t := range page.Tasks {
		p.tasks[n*pageSize+i].load(t)
	}
	return nil
}
