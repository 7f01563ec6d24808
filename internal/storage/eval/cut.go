package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Cut is the moment that a backup is reading. While a range has one, the first
// write after it to each older row keeps that row aside. The cut and the kept rows
// are replicated, so a backup can go on under any leader and on both sides of a split.
type Cut struct {
	Backup uint64       // Random.
	At     kv.Timestamp // The backup has the versions up to this. Zero for no cut.
	Until  kv.Timestamp // The Time at which it lapses, unless it is renewed.
}

// CutLife is how long a cut outlives the last word from its backup.
const CutLife = 2 * time.Minute

func appendCut(b []byte, c Cut) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendWord(b, c.Backup), c.At), c.Until)
}

func readCut(r *codec.Reader) Cut {
	return Cut{Backup: r.Word(), At: kv.Timestamp(r.Int()), Until: kv.Timestamp(r.Int())}
}

// mark gives the range a cut that its clock has yet to reach, or renews one.
func (e backupServer) mark(s Step) Verdict {
	meta := &e.batch.Meta
	switch cut := meta.Span.Cut; {
	case cut.Backup == s.Backup && cut.At == s.At:
	case cut.At != 0 && cut.Backup != s.Backup && !e.cutLapsed():
		return Taken
	case s.At <= max(meta.Clock, s.AtLeast, cut.At):
		return Missed
	default:
		e.dropCut()
		e.observe(s.AtLeast)
	}
	meta.Span.Cut, e.stamp = Cut{Backup: s.Backup, At: s.At, Until: meta.Time.Add(CutLife)}, true
	return Done
}

func (e *Evaluator) cutLapsed() bool {
	meta := &e.batch.Meta
	return meta.Span.Cut.At != 0 && meta.Span.Cut.Until <= meta.Time
}

func (e *Evaluator) dropCut() {
	if span := &e.batch.Meta.Span; span.Cut.At != 0 {
		span.Cut, e.batch.Kept, e.batch.DropKept, e.stamp = Cut{}, nil, true, true
	}
}

// straddles reports whether the next write would take from the cut a row that it found.
func (e *Evaluator) straddles(found kv.Item) bool {
	meta := &e.batch.Meta
	return found.Found && found.Version <= meta.Span.Cut.At && meta.Span.Cut.At <= meta.Clock
}

func (e *Evaluator) keepRow(row Keyed) {
	e.batch.Kept = append(e.batch.Kept, Change{Position: row.Position, Key: row.Key, Row: row.Row})
	e.size += changeSize(row.Key, row.Value)
}

// pageSize bounds what one Step reads, and so how long it holds up the node.
const pageSize = 64 << 10

// MaxBackupPageSize bounds the rows that answer one Read. They come from a page of current rows and a page of kept
// rows, and each of those may end with a row of the largest size.
const MaxBackupPageSize = 2 * (pageSize + maxRowSize)

// passedCut returns Done if the range has a step's cut, and can take no more writes within it.
func (e backupServer) passedCut(s Step) Verdict {
	meta := &e.batch.Meta
	if cut := meta.Span.Cut; cut.At == 0 || cut.Backup != s.Backup || cut.At != s.At {
		return Missed
	}
	if e.view.stored < s.At {
		// Once the store has an entry from beyond the cut, no leader can stamp a write within it.
		e.stamp = e.stamp || meta.Clock >= s.At
		return Early
	}
	return Done
}

// read returns the next rows as they were at the cut.
func (e backupServer) read(s Step, bounds keyspace.Bounds, report *Report) (rows []byte, err error) {
	meta := &e.batch.Meta
	report.Verdict = e.passedCut(s)
	if report.Verdict != Done {
		return nil, nil
	}
	// A row that is replaced between these two reads is in both, and never in neither.
	current, next, err := gather(e.view.reader.Within(bounds, s.Key), nil, pageSize)
	if err != nil {
		return nil, err
	}
	kept, next, err := gather(e.view.reader.Kept(bounds, s.Key), next, pageSize)
	for _, row := range union(current, kept, next) {
		if row.Version <= s.At && !row.expiredAt(meta.Time) {
			row.Expires = shiftExpiry(row.Expires, -e.leadSeenByBoth(s.Now))
			rows = AppendBackedUp(rows, row)
			report.Rows++
		}
	}
	if next != nil {
		report.Next = &Place{Position: next.Position, Key: next.Key}
	}
	return rows, err
}
