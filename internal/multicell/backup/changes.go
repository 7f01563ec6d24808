package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Feed is what one backup has of a stored table's change feed: every change from the last backup's cursor up to the cut,
// and a few beyond it.
type Feed struct {
	Table  string `json:"table"`
	Cursor string `json:"cursor"`

	// Continues says that the backup has none of the table's rows, since an earlier one has them.
	Continues bool `json:"continues,omitempty"`

	// InRows has the newest writes that those rows may hold.
	InRows []NewestWrite `json:"in_rows"`

	Files []ChangeFile `json:"files,omitempty"` // In order for each position.
}

// A NewestWrite is the latest version in a run of positions.
type NewestWrite struct {
	First   keyspace.Position `json:"first"`
	Last    keyspace.Position `json:"last"`
	Version kv.Version        `json:"version"`
}

// A ChangeFile has some changes, compressed as a whole. One with Dropped has no name and no changes.
type ChangeFile struct {
	Dropped *Dropped `json:"dropped,omitempty"`

	Name    string `json:"name,omitempty"`
	Changes int64  `json:"changes,omitempty"`
	Size    int64  `json:"size,omitempty"`
	SHA256  string `json:"sha256,omitempty"`
}

// Dropped is a feed's notice that a failover has undone some of the changes that were listed before it, in any backup.
type Dropped struct {
	First        keyspace.Position `json:"first"`
	Last         keyspace.Position `json:"last"`
	AfterEpoch   uint64            `json:"after_epoch"`
	AfterVersion kv.Version        `json:"after_version"`
}

func droppedOf(d *changefeed.Dropped) *Dropped {
	return &Dropped{First: d.Segment.First, Last: d.Segment.Last, AfterEpoch: d.After.Epoch, AfterVersion: d.After.Clock}
}

func (d *Dropped) covers(p keyspace.Position, c *changefeed.Change) bool {
	notice := changefeed.Dropped{Segment: kv.Segment{First: d.First, Last: d.Last}, After: changefeed.Stamp{Epoch: d.AfterEpoch, Clock: d.AfterVersion}}
	return notice.Covers(p, changefeed.Stamp{Epoch: c.Epoch, Clock: c.Version})
}

// reaches reports whether the failover may have undone a write that some rows hold. No backup has the value before that.
func (d *Dropped) reaches(inRows []NewestWrite) bool {
	return slices.ContainsFunc(inRows, func(w NewestWrite) bool { return w.First <= d.Last && d.First <= w.Last && w.Version > d.AfterVersion })
}

// changeFileSize is the size before compression at which a file takes no more pages.
const changeFileSize = 4 << 20

func appendChange(b []byte, c *changefeed.Change) []byte {
	b = codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, c.Kind), c.Epoch), c.Key)
	return codec.AppendBytes(codec.AppendInt(codec.AppendInt(b, c.Version), c.Expires), c.Value)
}

func readChange(r *codec.Reader) changefeed.Change {
	return changefeed.Change{
		Kind: changefeed.Kind(r.UintUpTo(uint64(changefeed.Expired))), Epoch: r.Uint(), Key: r.Bytes(),
		Version: kv.Version(r.Int()), Expires: kv.Timestamp(r.Int()), Value: r.Bytes(),
	}
}

func (f *ChangeFile) write(ctx context.Context, store Store, changes []byte) error {
	contents := snappy.Encode(nil, changes)
	f.Size, f.SHA256 = int64(len(contents)), fmt.Sprintf("%x", sha256.Sum256(contents))
	return store.write(ctx, f.Name, contents)
}

// read fails if the file is not as the manifest says.
func (f *ChangeFile) read(ctx context.Context, store Store) (changes []changefeed.Change, _ error) {
	if f.Dropped != nil {
		return nil, nil
	}
	where := store.String() + "/" + f.Name
	contents, err := readFile(ctx, store, f.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, errMissing(store, f.Name)
	case err != nil:
		return nil, err
	case fmt.Sprintf("%x", sha256.Sum256(contents)) != f.SHA256:
		return nil, damaged(where, "its checksum does not match")
	}
	encoded, err := snappy.Decode(nil, contents)
	r := codec.NewReader(encoded)
	for r.More() {
		changes = append(changes, readChange(r))
	}
	if err != nil || r.Err() != nil || int64(len(changes)) != f.Changes {
		return nil, damaged(where, "it does not hold the %d changes that it should", f.Changes)
	}
	return changes, nil
}
