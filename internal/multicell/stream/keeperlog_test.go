package stream

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// batchOf returns a batch with one entry, whose value does not compress.
func batchOf(clock kv.Timestamp, size int) []byte {
	value := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(value)
	entry := eval.AppendEffects(nil, &eval.Effects{Meta: eval.Meta{Clock: clock}, Changes: []eval.Change{{Key: []byte("k"), Row: eval.Row{Value: value}}}})
	return appendAnswer(nil, keyspace.Whole(0), eval.Deflate(codec.AppendBytes(nil, entry)))
}

func TestALogIsReadAlikeWhereverATrimHasStopped(t *testing.T) {
	var log logRows
	var rows []logRow
	for i, size := range []int{1, 2 * partSize, 1, partSize} {
		for _, put := range log.add(1, batchOf(kv.Timestamp(i+1), size), kv.Timestamp(i+1)) {
			rows = append(rows, logRow{number: uint64(len(rows)), value: put.Value})
		}
	}
	numbers := map[kv.Timestamp]uint64{}
	for first, want := range [][]kv.Timestamp{{1, 2, 3, 4}, {2, 3, 4}, {3, 4}, {3, 4}, {3, 4}, {4}, nil} {
		var reader batchReader
		var got []kv.Timestamp
		for _, row := range rows[first:] {
			shipments, err := reader.take(row)
			if err != nil {
				t.Fatal(err)
			}
			for _, s := range shipments {
				if number, read := numbers[s.at]; read && number != s.number || s.at > 1 && s.number <= numbers[s.at-1] {
					t.Errorf("entry %d has the number %d, and the first reading gave %v", s.at, s.number, numbers)
				}
				got, numbers[s.at] = append(got, s.at), s.number
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("from row %d the log has %v, want %v", first, got, want)
		}
	}
}

func TestATrimKeepsEveryLaterEntryAndEndsWithNothing(t *testing.T) {
	const batches = 1000
	var log logRows
	for clock := range kv.Timestamp(batches) { // Each takes one row. Ranges answer out of order.
		log.add(1, []byte{1}, (clock+1)^1)
	}
	for _, spare := range []kv.Timestamp{0, 500, batches - 2, batches + 1} {
		for len(log.trim(1, spare)) > 0 {
		}
		for row := range log.First {
			if kv.Timestamp(row+1)^1 > spare {
				t.Fatalf("a trim up to %d has deleted row %d", spare, row)
			}
		}
		if log.size() != batches-log.First || len(log.Milestones) > maxMilestones {
			t.Errorf("the log is %+v", log)
		}
	}
	if log.First != batches {
		t.Errorf("the rows from %d are left", log.First)
	}
}
