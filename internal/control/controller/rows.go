package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The metadata range holds the map under one tag, so that one command can change
// any part of it. Each row is a partial cell.Map in JSON: the header, or a page
// of one kind of record. Pages let a new table's ranges fit in one command.
const (
	rowFormat = 1
	rowPrefix = "{map}/"
	headKey   = rowPrefix + "head" // Sorts first.
	pageSize  = 16

	// Every write sets this key to its version, on condition that it holds the
	// version before.
	versionKey = "{map}version"
)

type row struct {
	Format int      `json:"format"`
	Rows   cell.Map `json:"rows"`
}

// ErrDeposed reports that a controller can no longer be sure that its map is the
// metadata range's. It must stop; if its node still leads, a new one starts.
var ErrDeposed = errors.New("the controller has lost the metadata range")

// An Exec runs a command on the metadata range, if this node leads it.
type Exec func(context.Context, kv.Command) kv.Result

func (exec Exec) run(ctx context.Context, ops ...kv.Op) kv.Result {
	return exec(ctx, kv.Command{Table: cell.GroupTable, Ops: ops})
}

// Load reads the map from the metadata range. It returns nil if none was ever written.
func Load(ctx context.Context, exec Exec) (*cell.Map, error) {
	var whole cell.Delta
	var after []byte
	for more := true; more; {
		res := exec.run(ctx, kv.Op{Kind: kv.Scan, Key: []byte(rowPrefix), After: after, Limit: kv.MaxScanLimit})
		if res.Code != kv.OK {
			return nil, fmt.Errorf("%w: reading the map: %v", ErrDeposed, res.Code)
		}
		for _, item := range res.Items {
			after = item.Key
			if !item.Found {
				continue // It is only the place to go on from, among many deleted rows.
			}
			if err := readRow(&whole.Rows, item); err != nil {
				return nil, err
			}
		}
		more = res.More
	}
	if after == nil {
		return nil, nil
	}
	if newest, err := version(ctx, exec); err != nil || newest != whole.Rows.Version {
		return nil, fmt.Errorf("%w: the map may have changed while it was read", ErrDeposed)
	}
	return new(cell.Map).Apply(&whole), nil
}

func readRow(whole *cell.Map, item kv.Item) error {
	var r row
	if err := json.Unmarshal(item.Value, &r); err != nil {
		return fmt.Errorf("row %s of the map: %w", item.Key, err)
	}
	if r.Format != rowFormat {
		return fmt.Errorf("row %s of the map has format %d, and this build reads %d", item.Key, r.Format, rowFormat)
	}
	if string(item.Key) == headKey {
		*whole = r.Rows
	}
	whole.Nodes = append(whole.Nodes, r.Rows.Nodes...)
	whole.Tables = append(whole.Tables, r.Rows.Tables...)
	whole.Ranges = append(whole.Ranges, r.Rows.Ranges...)
	whole.Removed = append(whole.Removed, r.Rows.Removed...)
	return nil
}

// WithoutSecrets returns the value of a row of the metadata range as an operator may see it.
func WithoutSecrets(key, value []byte) []byte {
	if string(key) != headKey {
		return value
	}
	var r row
	if json.Unmarshal(value, &r) != nil {
		return nil
	}
	r.Rows.Ledger.ClockSecret = ""
	value, _ = json.Marshal(r) // Plain data always encodes.
	return value
}

func isVersion(version uint64) kv.Condition {
	if version == 0 {
		return kv.Condition{Test: kv.IfAbsent}
	}
	return kv.Condition{Test: kv.IfValue, Value: strconv.AppendUint(nil, version, 10)}
}

// version asks a majority for the newest version of the map.
func version(ctx context.Context, exec Exec) (uint64, error) {
	res := exec.run(ctx, kv.Op{Kind: kv.Get, Key: []byte(versionKey)})
	if res.Code != kv.OK {
		return 0, fmt.Errorf("%w: reading the map's version: %v", ErrDeposed, res.Code)
	}
	return strconv.ParseUint(string(res.Items[0].Value), 10, 64)
}

// Save writes a delta, unless the metadata range's map is no longer m. An error that
// does not wrap ErrDeposed means that nothing was written.
func Save(ctx context.Context, exec Exec, m *cell.Map, d *cell.Delta) error {
	switch res := exec.run(ctx, writes(m, d)...); {
	case res.Code == kv.OK:
		dropAbandoned(ctx, exec, m, d)
		return nil
	case res.Code == kv.ConditionFailed || res.Code.Outcome() == kv.Unknown:
		return fmt.Errorf("%w: writing version %d: %v", ErrDeposed, d.Rows.Version, res.Code)
	default:
		return adminapi.Errorf(adminapi.Refused, res.Code.String(), "the metadata range refused to change the map; nothing was changed")
	}
}

// dropAbandoned takes the ranges that a written delta has abandoned out of their pages. No later delta would, since new
// ranges get new IDs. There may be more pages than one command can hold, so this is not part of the delta's own write.
// Load passes over such ranges, so a failure here costs only space.
func dropAbandoned(ctx context.Context, exec Exec, m *cell.Map, d *cell.Delta) {
	if len(d.Rows.Tables) == 0 {
		return
	}
	next := m.Apply(d)
	var gone []uint64
	for i := range m.Ranges {
		if next.Abandons(m.Ranges[i].Bounds) {
			gone = append(gone, rangeID(&m.Ranges[i]))
		}
	}
	left := pages(next.Ranges, gone, rangeID)
	for some := range slices.Chunk(slices.Sorted(maps.Keys(left)), kv.MaxOps-1) {
		ops := []kv.Op{{Kind: kv.Check, Key: []byte(versionKey), If: isVersion(next.Version)}}
		for _, page := range some {
			op := kv.Op{Kind: kv.Delete, Key: []byte(pageKey("ranges", page))}
			if len(left[page]) > 0 {
				op.Kind = kv.Put
				op.Value, _ = json.Marshal(row{Format: rowFormat, Rows: cell.Map{Ranges: left[page]}}) // Plain data.
			}
			ops = append(ops, op)
		}
		if exec.run(ctx, ops...).Code != kv.OK {
			return
		}
	}
}

func writes(m *cell.Map, d *cell.Delta) []kv.Op {
	next := m.Apply(d)
	rows := map[string]cell.Map{headKey: next.Header()}
	removals := ids(d.Rows.Removed, removalID)
	for page, nodes := range pages(next.Nodes, append(ids(d.Rows.Nodes, nodeID), removals...), nodeID) {
		rows[pageKey("nodes", page)] = cell.Map{Nodes: nodes}
	}
	for page, removed := range pages(next.Removed, removals, removalID) {
		rows[pageKey("removed", page)] = cell.Map{Removed: removed}
	}
	for page, tables := range pages(next.Tables, ids(d.Rows.Tables, tableID), tableID) {
		rows[pageKey("tables", page)] = cell.Map{Tables: tables}
	}
	for page, ranges := range pages(next.Ranges, ids(d.Rows.Ranges, rangeID), rangeID) {
		rows[pageKey("ranges", page)] = cell.Map{Ranges: ranges}
	}
	ops := []kv.Op{{Kind: kv.Put, Key: []byte(versionKey), If: isVersion(m.Version), Value: isVersion(next.Version).Value}}
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		value, _ := json.Marshal(row{Format: rowFormat, Rows: rows[key]}) // Plain data always encodes.
		ops = append(ops, kv.Op{Kind: kv.Put, Key: []byte(key), Value: value})
	}
	return ops
}

func pageKey(kind string, page uint64) string {
	return fmt.Sprintf("%s%s/%012d", rowPrefix, kind, page)
}

func nodeID(n *cell.Node) uint64       { return uint64(n.ID) }
func removalID(r *cell.Removal) uint64 { return uint64(r.Node) }
func tableID(t *cell.Table) uint64     { return uint64(t.ID) }
func rangeID(p *cell.Placement) uint64 { return uint64(p.ID) }

func ids[T any](records []T, id func(*T) uint64) (ids []uint64) {
	for i := range records {
		ids = append(ids, id(&records[i]))
	}
	return ids
}

// pages returns the whole of each page on which a changed ID falls.
func pages[T any](records []T, changed []uint64, id func(*T) uint64) map[uint64][]T {
	pages := map[uint64][]T{}
	for _, id := range changed {
		pages[id/pageSize] = nil
	}
	for i := 0; i < len(records) && len(pages) > 0; i++ {
		number := id(&records[i]) / pageSize
		if page, ok := pages[number]; ok {
			pages[number] = append(page, records[i])
		}
	}
	return pages
}
