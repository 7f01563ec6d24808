package store

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("heads of feeds: %02x", tree.FeedHeads)
	fs := vfs.NewMem()
	r := openInBulk(t, fs)
	ownID := kv.RequestID{Session: 6, Seq: 7}
	e := filling("v", 0xff)
	e.Retries = append(e.Retries, eval.Retry{Position: 0xff, ID: ownID, Record: []byte("own")})
	e.Retries = append(e.Retries, eval.Retry{Position: 0x100, ID: ownID, Record: []byte("lasting"), Lasting: true})
	e.Kept, e.Ship, e.Meta.Clock = e.Changes, true, 9
	r.spillEntry(r.created(1), e)
	r.must(r.MarkWhole())
	f.Linef("%s", strings.TrimSpace(r.dump()))

	names, err := fs.List("store/retries")
	r.must(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		file, err := fs.Open("store/retries/" + name)
		r.must(err)
		data, err := io.ReadAll(file)
		r.must(err)
		r.must(file.Close())
		f.Linef("retries/%s: %x", name, data)
	}
	chunk, digest := r.export(1)
	f.Linef("snapshot: %x, with the digest %x and the checksum %x", chunk, digest, r.contents(1))
	r.close()

	r = open(t, fs)
	defer r.close()
	r.expect(1, "", "", "vxv", "", "", "")
	if record, _, err := r.Retry(1, 0xff, ownID); string(record) != "own" {
		t.Errorf("the record of the caller's own id reads back as %q: %v", record, err)
	}
}
