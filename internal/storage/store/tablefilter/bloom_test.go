package tablefilter

import (
	"encoding/binary"
	"encoding/hex"
	"testing"
)

// Tables keep their filters for ever, and a filter that was read differently would hide keys.
func TestTheFormatIsStable(t *testing.T) {
	w := Policy(2).NewWriter(0)
	for _, key := range []string{"a", "b", "c"} {
		w.AddKey([]byte(key))
	}
	const want = "da1c19f804802824"
	if got := hex.EncodeToString(binary.BigEndian.AppendUint64(nil, Hash(w.Finish(nil)))); got != want {
		t.Errorf("the filter's hash is %s", got)
	}
}

func TestFiltersAreWrongAsSeldomAsTheySay(t *testing.T) {
	const keys = 100_000
	hashOf := func(n int) uint64 { return Hash(binary.BigEndian.AppendUint64(nil, uint64(n))) }
	for keysPerLine, oneIn := range map[int]int{16: 10_000, 32: 400, 44: 80} {
		f, wrong := NewBloom(keys, keysPerLine), 0
		for n := range keys {
			f.Add(hashOf(n))
		}
		for n := range keys {
			if f.Lacks(hashOf(n)) {
				t.Fatalf("key %d is hidden", n)
			}
			if !f.Lacks(hashOf(keys + n)) {
				wrong++
			}
		}
		if wrong > keys/oneIn*3/2 {
			t.Errorf("with %d keys to a line, %d of %d absent keys passed", keysPerLine, wrong, keys)
		}
	}
}
