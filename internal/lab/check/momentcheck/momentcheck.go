// Package momentcheck compares a table that was restored to some moment with what its writers saw.
//
// Each write is a transaction in one of a few tags. It adds a key that nothing replaces, so the live table shows in the end
// which writes a failover has dropped, and the version of each that got no answer. It also replaces one key, and puts or deletes another.
package momentcheck

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Prefix begins every key of the workload.
const Prefix = "{moment-"

const tags = 24

// A Row is a key's value and version.
type Row struct {
	Value   string
	Version int64
}

// Write returns the transaction with a number, as each key's new value. An empty value is a delete.
func Write(number int) (keys, values [3]string) {
	tag, value := fmt.Sprint(Prefix, number%tags, "}"), strconv.Itoa(number)
	keys, values = [3]string{tag + "own/" + value, tag + "last", tag + "sometimes"}, [3]string{value, value, value}
	if number/tags%2 == 0 {
		values[2] = ""
	}
	return keys, values
}

// A Record has the version of each write that was acknowledged, by its number.
type Record map[int]int64

// Survivors returns the versions of the writes that the live table has kept, and counts the acknowledged ones that it has not.
func (r Record) Survivors(live map[string]Row) (kept Record, dropped int, _ error) {
	kept = Record{}
	for key, row := range live {
		if strings.HasPrefix(key, Prefix) && strings.Contains(key, "}own/") {
			number, _ := strconv.Atoi(row.Value)
			kept[number] = row.Version
		}
	}
	for number, version := range r {
		if _, found := kept[number]; !found {
			dropped++
		} else if kept[number] != version {
			return nil, 0, fmt.Errorf("write %d was acknowledged with the version %d, and the live table has %d", number, version, kept[number])
		}
	}
	return kept, dropped, nil
}

// Check fails unless some rows are exactly what the record's writes up to a version have left.
func (r Record) Check(through int64, restored map[string]Row) error {
	want := map[string]string{}
	for _, number := range slices.SortedFunc(maps.Keys(r), func(a, b int) int { return int(r[a] - r[b]) }) {
		keys, values := Write(number)
		for i := 0; i < len(keys) && r[number] <= through; i++ {
			want[keys[i]] = values[i]
		}
	}
	for _, key := range slices.AppendSeq(slices.Sorted(maps.Keys(want)), maps.Keys(restored)) {
		if strings.HasPrefix(key, Prefix) && restored[key].Value != want[key] {
			return fmt.Errorf("as of %d, %s should be %q, and is %q", through, key, want[key], restored[key].Value)
		}
	}
	return nil
}
