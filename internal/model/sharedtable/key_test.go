package sharedtable

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestAStoredKeyKeepsItsPositionAndGivesBackItsTableAndKey(t *testing.T) {
	anyByte := rapid.OneOf(rapid.Byte(), rapid.SampledFrom([]byte("{}:=@")))
	rapid.Check(t, func(t *rapid.T) {
		table := rapid.SampledFrom([]string{"a", "a.1", strings.Repeat("x", 63)}).Draw(t, "table")
		for _, key := range rapid.SliceOfN(rapid.SliceOfN(anyByte, 1, 12), 50, 50).Draw(t, "keys") {
			stored := AppendKey(nil, table, key)
			gotTable, gotKey := Unwrap(GroupName(1), stored)
			if gotTable != table || !bytes.Equal(gotKey, key) {
				t.Fatalf("%q is read as %q in %q", stored, gotKey, gotTable)
			}
			if keyspace.PositionOf(stored) != keyspace.PositionOf(key) || len(stored)-len(key) > kv.MaxStoredKeySize-kv.MaxKeySize {
				t.Fatalf("%q is stored as %q, which is too long or has another position", key, stored)
			}
		}
	})
}

func TestTheStoredFormsDoNotChange(t *testing.T) {
	for key, want := range map[string]string{"{7}/total": "orders:{7}/total", "k": "orders={k}", "a}b": "orders@{\xd3\xd5\\>k\xd6\xe3\x96\x00}a}b"} {
		if got := AppendKey(nil, "orders", []byte(key)); string(got) != want {
			t.Errorf("%q is stored as %+q", key, got)
		}
	}
}

func TestAKeyBelongsToOneIncarnationOfItsName(t *testing.T) {
	const last = 36*36*36*36 - 1
	name, key := strings.Repeat("x", 63), []byte("k}")
	incarnations := []uint32{0, 1, 36, last}
	for _, written := range incarnations {
		stored := AppendKey(nil, StoredName(name, written), key)
		table, got := Unwrap(GroupName(1), stored)
		if table != name || !bytes.Equal(got, key) || IncarnationOf(GroupName(1), stored) != written || len(stored)-len(key) > kv.MaxStoredKeySize-kv.MaxKeySize {
			t.Errorf("%q is too long, or is read as %q in %q", stored, got, table)
		}
		for _, read := range incarnations {
			if _, ok := KeyIn(StoredName(name, read), stored); ok != (read == written) {
				t.Errorf("incarnation %d takes %q for its own: %v", read, stored, ok)
			}
		}
	}
}
