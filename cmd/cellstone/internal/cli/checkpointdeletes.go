package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A delete that a replica had applied leaves nothing in its checkpoint. So a salvage looks for the keys that the table has
// within the replica's positions, and that the checkpoint lacks.

// checkpointKeys are the keys of a checkpoint's rows and recorded deletes.
type checkpointKeys map[tableKey]struct{}

type tableKey struct{ table, key string }

func (k checkpointKeys) add(rows []adminapi.DroppedWrite) {
	for _, row := range rows {
		k[tableKey{row.Table, string(row.Key)}] = struct{}{}
	}
}

// lacking returns a possible delete for each other key that some tables have within a segment, with the version that the key
// has now. The oldest come first, because the newest were most likely created after the trust.
func (k checkpointKeys) lacking(ctx context.Context, store *client.Client, tables []string, within kv.Segment) (deletes []adminapi.DroppedWrite, _ error) {
	for _, table := range tables {
		for item, err := range store.Table(table).ScanAll(ctx, "", client.AcrossTags(client.Cursor(kv.ScanCursor(within.Encode(), nil)))) {
			if err != nil {
				return nil, err
			}
			if _, had := k[tableKey{table, item.Key}]; !had {
				deletes = append(deletes, adminapi.DroppedWrite{Table: table, Key: []byte(item.Key), Deleted: true, Version: int64(item.Version)})
			}
		}
	}
	slices.SortStableFunc(deletes, func(a, b adminapi.DroppedWrite) int { return cmp.Compare(a.Version, b.Version) })
	return deletes, nil
}
