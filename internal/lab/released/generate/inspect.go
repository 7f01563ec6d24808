package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang/snappy"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A state is something that a fixture's disks can hold. Each replica's are counted.
type state string

const (
	storedRows          state = "rows of the first round of writes in a store's files"
	unappliedEntries    state = "rows of the second round that only a log has"
	backlogEntries      state = "entries of a backlog that hold an uncopied write"
	tombstones          state = "tombstones"
	provisionalRequests state = "provisional job requests"
	copiesSetAside      state = "copies that the directory lists as set aside"
	droppedCopies       state = "copies that the directory keeps after a failover"
	unreportedCopies    state = "copies that a span manager has set aside"
	streamedCopies      state = "copies set aside that had a standby"
	copiesAhead         state = "standbys that were ahead of their homes"
	uncheckedCopies     state = "replaced standbys that have yet to be checked"
	wholeCopies         state = "copies of spans that were given up"
	checkpoints         state = "checkpoints"
	storedOwnIDs        state = "records of callers' own ids in a store's files"
	loggedOwnIDs        state = "records of callers' own ids that only a log has"
	gaps                state = "replicas that record a gap in their versions"
	homesBelowMarks     state = "replicas that a mark has closed"
	backfills           state = "copies whose backfill is under way"
	fallbacks           state = "dismissed standbys that a failover can still promote"
	unplacedCopies      state = "copies that a forgotten cell holds"
	openRestores        state = "claims of a backup's restore"
)

// inspect counts the states in a fleet's folder. It works on a copy, since to open a store changes it.
func inspect(dir string) map[state]int {
	found, scratch := map[state]int{}, dir+"-inspected"
	check(os.CopyFS(filepath.Join(scratch, "data"), os.DirFS(filepath.Join(dir, "data"))))
	defer os.RemoveAll(scratch)
	for _, path := range must(filepath.Glob(filepath.Join(scratch, "data/*/store"))) {
		inspectNode(found, filepath.Dir(path))
	}
	found[checkpoints] = len(must(filepath.Glob(filepath.Join(dir, "data/*/checkpoints/*.sst"))))
	return found
}

func inspectNode(found map[state]int, folder string) {
	quiet := slog.New(slog.DiscardHandler)
	s := must(store.Open(store.Options{
		FS: vfs.Default, Dir: filepath.Join(folder, "store"), CacheSize: 8 << 20, MemTableSize: 4 << 20, Logger: quiet, Failed: check,
	}))
	defer s.Close()
	logs := must(raftlog.Open(raftlog.Options{FS: vfs.Default, Dir: filepath.Join(folder, "log"), Size: 512 << 20, Logger: quiet}))
	defer logs.Close()
	replicas, _, err := s.Replicas()
	check(err)
	for _, replica := range replicas {
		rows := map[string]eval.Row{}
		for row, err := range s.Within(replica.Range.Bounds, nil) {
			if check(err); !row.Gap {
				rows[string(row.Key)] = eval.Row{Value: bytes.Clone(row.Value), Expires: row.Expires}
			}
			if bytes.HasSuffix(row.Key, []byte(":text-1")) {
				found[storedRows]++
			}
		}
		var stored eval.Effects
		must(s.Dump(replica.Range.Bounds, nil, math.MaxInt32, &stored))
		found[storedOwnIDs] += countLasting(stored.Retries)
		meta := replica.Meta
		own, _ := replica.Range.ReplicaOn(nodeID(folder))
		log := logs.Attach(replica.Range.ID, own.ID, raftlog.Position{Term: replica.Term, Index: replica.Index})
		for index := replica.Index + 1; index <= log.Last().Index; index++ {
			const kindEffects = 1
			if entry := must(log.Entries(index, index+1, math.MaxUint64))[0]; entry.GetType() == raftpb.EntryNormal && bytes.HasPrefix(entry.Data, []byte{kindEffects}) {
				meta = apply(found, rows, entry.Data[1:])
			}
		}
		for key := range rows {
			countRow(found, rows, key)
		}
		if meta.Span.Gaps[0].Left != 0 {
			found[gaps]++
		}
		if meta.Span.BelowMark {
			found[homesBelowMarks]++
		}
	}
}

func countLasting(retries []eval.Retry) (count int) {
	for _, retry := range retries {
		if retry.Lasting {
			count++
		}
	}
	return count
}

func apply(found map[state]int, rows map[string]eval.Row, entry []byte) eval.Meta {
	var effects eval.Effects
	check(effects.Parse(entry))
	for _, change := range effects.Changes {
		if rows[string(change.Key)] = change.Row; change.Deleted {
			delete(rows, string(change.Key))
		}
		if bytes.HasSuffix(change.Key, []byte(":text-2")) {
			found[unappliedEntries]++
		}
		if effects.Ship && string(change.Row.Value) == "uncopied" {
			found[backlogEntries]++
		}
	}
	found[loggedOwnIDs] += countLasting(effects.Retries)
	return effects.Meta
}

// countRow goes by the released formats, and so uses none of today's types for them.
func countRow(found map[state]int, rows map[string]eval.Row, key string) {
	row := rows[key]
	var record struct {
		Strays, Unplaced []json.RawMessage
		Members          []struct{ Seeding json.RawMessage }
		Map              struct {
			Restores struct{ Backup string }
			Spans    []struct {
				RetiredCopies []struct {
					Stray, Streamed, Ahead, Whole, Fallback bool
					Unchecked                               json.RawMessage
				} `json:"remnants"`
			}
		}
	}
	decode := func() { check(json.Unmarshal(wholeRecord(rows, key), &record)) }
	switch {
	case row.Expires == 1 && len(row.Value) == 0:
		found[tombstones]++
	case strings.HasPrefix(key, "{scheduler}provisional/"):
		found[provisionalRequests]++
	case key == "{fleet}map":
		decode()
		found[unreportedCopies] += len(record.Strays)
		found[unplacedCopies] += len(record.Unplaced)
	case strings.HasPrefix(key, "{stream-") && strings.HasSuffix(key, "}head"):
		decode()
		for _, member := range record.Members {
			if member.Seeding != nil {
				found[backfills]++
			}
		}
	case key == "{directory}ledger":
		decode()
		if record.Map.Restores.Backup != "" {
			found[openRestores]++
		}
		for _, span := range record.Map.Spans {
			for _, kept := range span.RetiredCopies {
				unchecked := kept.Unchecked != nil
				for kind, is := range map[state]bool{
					copiesSetAside: kept.Stray, streamedCopies: kept.Streamed, wholeCopies: kept.Whole, uncheckedCopies: unchecked,
					copiesAhead: kept.Ahead && !unchecked, droppedCopies: !kept.Stray && !kept.Ahead, fallbacks: kept.Fallback,
				} {
					if is {
						found[kind]++
					}
				}
			}
		}
	}
}

// wholeRecord returns an actor's record as JSON. From folder format 9 on, a record may be a log of changes.
func wholeRecord(rows map[string]eval.Row, key string) []byte {
	head := must(snappy.Decode(nil, rows[key].Value[8:]))
	var extent struct{ Log *struct{ First, Next uint64 } }
	if check(json.Unmarshal(head, &extent)); extent.Log == nil {
		return head
	}
	var log []byte
	for n := extent.Log.First; n < extent.Log.Next; n++ {
		log = append(log, rows[fmt.Sprintf("%s/%016x", key, n)].Value...)
	}
	record, fleetMap := object{}, new(fleet.Map)
	for len(log) > 0 {
		size, width := binary.Uvarint(log)
		var entry struct {
			Map  fleet.Changes
			Rest object
		}
		check(json.Unmarshal(must(snappy.Decode(nil, log[width:][:size])), &entry))
		if fleetMap = must(fleetMap.With(entry.Map)); entry.Rest != nil {
			record = entry.Rest
		}
		log = log[width:][size:]
	}
	record["map"] = fleetMap
	return must(json.Marshal(record))
}

func nodeID(folder string) cell.NodeID {
	var identity struct{ Content struct{ Node cell.NodeID } }
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(folder, "identity.json"))), &identity))
	return identity.Content.Node
}
