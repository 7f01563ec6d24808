package eval

import (
	"bytes"
	"encoding/binary"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A table with a feed stores each value twice: in its row, and in a record of the feed, which comes later in the same entry. If the
// entry would be too large for that, the row's change borrows the record's bytes. It then has only their place and length.
// So a feed does not halve what a request may store. See journal/bugs/9507.

// leastBorrowed is the size from which a value is borrowed. That is more than the reference takes.
const leastBorrowed = 32

// feedCopySize is what a request's limit counts for the feed's copy of a value. Before protocol 15 no entry may borrow.
func feedCopySize(value []byte) int {
	if len(value) >= leastBorrowed && release.IsActive(release.Protocol15) {
		return 0
	}
	return len(value)
}

// A loan is the place of a change's value within that of a later one.
type loan struct{ lender, offset int }

// findLoans returns the loan of each change that can have one, by its index.
func findLoans(changes []Change) map[int]loan {
	loans, waiting := map[int]loan{}, map[string][]int{}
	for i := range changes {
		c := &changes[i]
		changefeed.VisitValues(c.Position, c.Key, c.Row.Value, func(key, value []byte, offset int) {
			for _, borrower := range waiting[string(key)] {
				if bytes.Equal(changes[borrower].Row.Value, value) {
					loans[borrower] = loan{i, offset}
				}
			}
		})
		if len(c.Row.Value) >= leastBorrowed && !kv.IsFeedKey(c.Position, c.Key) {
			waiting[string(c.Key)] = append(waiting[string(c.Key)], i)
		}
	}
	return loans
}

// appendBorrowing is appendChanges for an entry that is too large without loans.
func (e *Effects) appendBorrowing(b []byte, changes []Change) []byte {
	loans, ends := findLoans(changes), make([]int, len(changes))
	b = codec.AppendUint(b, len(changes))
	for i := range changes {
		c := &changes[i]
		if _, borrows := loans[i]; borrows {
			b = codec.AppendWord(codec.AppendUint(e.appendChangeHead(b, c, changeBorrows), len(c.Row.Value)), uint64(0))
		} else {
			b = codec.AppendBytes(e.appendChangeHead(b, c, 0), c.Row.Value)
		}
		ends[i] = len(b)
	}
	for i := range changes {
		if l, borrows := loans[i]; borrows {
			start := ends[l.lender] - len(changes[l.lender].Row.Value) + l.offset
			binary.BigEndian.PutUint64(b[ends[i]-8:], uint64(start-ends[i]))
		}
	}
	return b
}

// readBorrowed reads a length, and how far ahead so many bytes begin. It returns those.
func readBorrowed(r *codec.Reader) []byte {
	length, distance := r.Uint(), r.Word()
	ahead := *r
	rest := ahead.Rest()
	if distance > uint64(len(rest)) || length > uint64(len(rest))-distance {
		r.Fail()
		return nil
	}
	return rest[distance : distance+length : distance+length]
}
