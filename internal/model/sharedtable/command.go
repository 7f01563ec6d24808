package sharedtable

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Salt is mixed into a shared table's request IDs, since the same ID in another table is another request. It is part of the disk
// format, and zero for no table.
func Salt(table string) uint64 {
	if table == "" {
		return 0
	}
	return xxhash.Sum64String(table)
}

// An Owner is the shared table to which a key or a request ID belongs, or zero for any other table. Drops counts the earlier tables of its
// name, whose records outlive them. It is part of the disk format too.
type Owner struct {
	Name        string
	Drops       uint32
	Incarnation uint32
}

// StoredName returns what the table's stored keys begin with.
func (o Owner) StoredName() string { return StoredName(o.Name, o.Incarnation) }

// Stored returns the session under which the table stores a caller's ID.
func (o Owner) Stored(session uint64) uint64 { return (session + uint64(o.Drops)) ^ Salt(o.Name) }

// Given undoes Stored.
func (o Owner) Given(stored uint64) uint64 { return (stored ^ Salt(o.Name)) - uint64(o.Drops) }

// Rewrite turns a valid command for a shared table into one for its group, except for cmd.Table. It changes cmd.Ops in place.
// If restore is not nil, the command's result must pass through it on its way to the client.
func Rewrite(cmd *kv.Command, owner Owner) (restore func(kv.Result) kv.Result) {
	table := owner.StoredName()
	cmd.SharedTable, cmd.SharedIncarnation = owner.Name, owner.Incarnation
	if !cmd.ID.IsZero() {
		cmd.ID.Session = owner.Stored(cmd.ID.Session)
	}
	if cmd.Ops[0].Feed {
		return nil // The range picks the changes of cmd.SharedTable.
	}
	if cmd.Ops[0].Kind == kv.Scan {
		return rewriteScan(&cmd.Ops[0], table).restore
	}
	const usualOverhead = len("={}")
	size := 0
	for i := range cmd.Ops {
		size += len(table) + usualOverhead + len(cmd.Ops[i].Key)
	}
	keys := make([]byte, 0, size)
	for i := range cmd.Ops {
		start := len(keys)
		keys = AppendKey(keys, table, cmd.Ops[i].Key)
		cmd.Ops[i].Key = slices.Clip(keys[start:])
	}
	if slices.ContainsFunc(cmd.Ops, func(op kv.Op) bool { return op.Kind == kv.Add }) {
		return restoreDetail // It must keep nothing of the command, since a parked write's operations are not counted as memory.
	}
	return nil
}

// AppendOps appends a command's operations as the first table of its name would store them. A request ID that is restored into
// another incarnation must keep its fingerprint.
func AppendOps(b []byte, cmd *kv.Command) []byte {
	if cmd.SharedIncarnation == 0 {
		return kv.AppendOps(b, cmd.Ops)
	}
	ops, rest := slices.Clone(cmd.Ops), len(StoredName(cmd.SharedTable, cmd.SharedIncarnation))
	for i := range ops {
		ops[i].Key = slices.Concat([]byte(cmd.SharedTable), ops[i].Key[rest:])
	}
	return kv.AppendOps(b, ops)
}

// restoreDetail corrects the key that the failure of an Add quotes.
func restoreDetail(result kv.Result) kv.Result {
	start := strings.IndexByte(result.Detail, '"')
	if start < 0 || result.Code != kv.NotANumber && result.Code != kv.Overflow {
		return result
	}
	quoted, _ := strconv.QuotedPrefix(result.Detail[start:])
	stored, _ := strconv.Unquote(quoted)
	if _, key, ok := ParseKey([]byte(stored)); ok {
		result.Detail = strings.Replace(result.Detail, quoted, strconv.Quote(string(key)), 1)
	}
	return result
}

// A scan is what a client asked of a shared table.
type scan struct {
	table      string // Its StoredName.
	acrossTags bool
	prefix     []byte
	limit      int
	last       keyspace.Position // Of its segment.
}

// lowest returns what sorts just before the table's keys.
func (s scan) lowest() []byte { return append([]byte(s.table), formTagged) }

func rewriteScan(op *kv.Op, table string) scan {
	segment, acrossTags := kv.ParseSegment(op.Value)
	s := scan{table: table, acrossTags: acrossTags, last: segment.Last, prefix: bytes.Clone(op.Key), limit: op.Limit}
	if !s.acrossTags { // Every key with the prefix has a tag in braces, and those keep their order.
		op.Key, op.After = append(s.lowest(), op.Key...), append(s.lowest(), op.After...)
		return s
	}
	// The other forms do not keep a prefix, so the range lists all of the table's keys, and restore picks from them.
	op.Key = []byte(table)
	if len(s.prefix) > 0 {
		op.Limit = kv.MaxScanLimit
	}
	if len(op.After) == 0 {
		op.After = s.lowest()
	} else {
		op.After = AppendKey(nil, table, op.After)
	}
	return s
}

func (s scan) restore(page kv.Result) kv.Result {
	stored := page.Items
	page.Items = nil
	for _, item := range stored {
		if s.acrossTags && !item.Found {
			next, more := s.restoreCursor(item)
			if page.More = more; more {
				page.Items = append(page.Items, next)
			}
			break
		}
		key, ok := KeyIn(s.table, item.Key)
		if !ok || !bytes.HasPrefix(key, s.prefix) {
			continue
		}
		if len(page.Items) == s.limit {
			last := page.Items[s.limit-1].Key
			rest := kv.Segment{First: keyspace.PositionOf(last), Last: s.last}
			page.Items, page.More = append(page.Items, kv.Item{Key: last, Value: rest.Encode()}), true
			break
		}
		item.Key = key
		page.Items = append(page.Items, item)
	}
	return page
}

// restoreCursor translates the place from which a scan across tags goes on. The range may have stopped at another table's key,
// which the client must not see.
func (s scan) restoreCursor(cursor kv.Item) (_ kv.Item, more bool) {
	rest, _ := kv.ParseSegment(cursor.Value)
	switch key, ok := KeyIn(s.table, cursor.Key); {
	case ok:
		return kv.Item{Key: key, Value: cursor.Value}, true
	case bytes.Compare(cursor.Key, s.lowest()) < 0: // This table's keys at the position are still to come.
		return kv.Item{Value: cursor.Value}, true
	}
	return kv.Item{Value: kv.Segment{First: rest.First + 1, Last: rest.Last}.Encode()}, rest.First < rest.Last
}
