package changefeed

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Advance fails with one of these, unless its answer is malformed.
var (
	ErrNoFeed = errors.New("the table has no change feed")
	ErrTooOld = errors.New("the feed cannot go on from this cursor")

	// ErrOtherFeed is the kind of ErrTooOld in which the feed does not know the cursor at all.
	ErrOtherFeed = fmt.Errorf("%w, which is another table's, or is from before the feed was last turned on", ErrTooOld)
)

var errorOfVerdict = [...]error{
	noFeed:          ErrNoFeed,
	otherGeneration: ErrOtherFeed,
	trimmed:         fmt.Errorf("%w, because it no longer keeps some of the changes that came next", ErrTooOld),
	historyLost:     fmt.Errorf("%w, because a part of the table may have lost some of its history", ErrTooOld),
	notYetOn:        fmt.Errorf("%w, because it was turned on after that time", ErrTooOld),
}

// A Part is a consumer's progress with one segment of a table. The parts of a cursor advance independently: send a part's
// Request as a read, and give the result to Advance.
type Part struct {
	place
	scan firstScan
}

// A firstScan lists the rows that a segment had when its part began.
type firstScan struct {
	state scanState

	// Later rows are left out. Their changes are in the feed, and would otherwise arrive out of order. Versions tell
	// which are later only within this epoch, since a new home's clocks may be behind. So in another epoch the scan pauses
	// until the consumer has reached the end of the log, and goes on with that stamp.
	through Stamp

	// If a failover drops the write or the delete for which a row was left out, no change brings the row. So the scan is
	// repeated if the span's loss epoch rises before the consumer has had those changes, or if a loss reaches back before through.
	lossEpoch uint64

	from  keyspace.Position
	after []byte
}

type scanState uint8

// The values are part of the format of cursors.
const (
	noScan scanState = iota
	scanning
	scanUnconfirmed
	scanConfirmed
	scanPaused
)

func (s firstScan) unfinished() bool { return s.state == scanning || s.state == scanPaused }

// within returns what is left of the scan for a part of its segment.
func (s firstScan) within(segment kv.Segment) firstScan {
	switch {
	case !s.unfinished():
	case s.from > segment.Last:
		s.state, s.from, s.after = scanUnconfirmed, 0, nil
	case s.from < segment.First:
		s.from, s.after = segment.First, nil
	}
	return s
}

// A Page is what one answer brings.
type Page struct {
	Dropped  *Dropped // It concerns the changes of earlier pages.
	Changes  []Change
	Parts    []Part // They take the place of the part that asked.
	CaughtUp bool   // The last of those has had every change that was acknowledged before the request was sent, but for Withheld.
	Withheld uint64 // With CaughtUp: how many records its log has that may not be shown yet.
	Backlog  Backlog
}

// Dropped says that a segment has lost all its changes after a stamp, as far as they have been delivered.
type Dropped struct {
	Segment kv.Segment
	After   Stamp
}

// Covers reports whether a change that was delivered earlier is among those dropped.
func (d Dropped) Covers(p keyspace.Position, change Stamp) bool {
	return d.Segment.First <= p && p <= d.Segment.Last && change.After(d.After)
}

// Segment returns the part's positions.
func (p Part) Segment() kv.Segment { return p.segment }

// Begun reports whether the part has found its place in the feed. Until then, one from Start stands for whenever it is first sent.
func (p Part) Begun() bool { return p.step != beginning && p.step != seeking }

// Request returns the read that brings the next page, of about pageSize bytes.
func (p Part) Request(pageSize int) kv.Op {
	units := max(1, min(pageSize, MaxPageSize)/pageUnit)
	if p.Begun() && p.scan.state == scanning {
		rest := kv.Segment{First: p.scan.from, Last: p.segment.Last}
		return kv.Op{Kind: kv.Scan, Value: rest.Encode(), After: p.scan.after, Limit: min(4*units, kv.MaxScanLimit)}
	}
	return kv.Op{Kind: kv.Scan, Feed: true, Value: kv.Segment{First: p.log, Last: p.log}.Encode(), After: appendPlace(nil, &p.place), Limit: units}
}

// RequestAll is Request for a backup. Its pages have the changes that consumers are not shown, or not yet. It never scans.
func (p Part) RequestAll() kv.Op {
	op := Part{place: p.place}.Request(MaxPageSize)
	op.After = codec.AppendUint(op.After, 0) // No excerpt is empty.
	return op
}

// Position returns where the part's next request goes, unless it is scanning.
func (p Part) Position() keyspace.Position { return p.log }

// After returns the stamp up to which the part has had its segment's changes.
func (p Part) After() Stamp { return p.after }

// Advance takes the successful result of the part's Request. The changes alias the result.
func (p Part) Advance(result *kv.Result) (Page, error) {
	if p.Begun() && p.scan.state == scanning {
		return p.advanceScan(result)
	}
	a, err := answerIn(result)
	if err != nil {
		return Page{}, err
	}
	return p.advance(&a)
}

func (p Part) advance(a *answer) (page Page, err error) {
	if a.verdict != goesOn {
		return Page{}, errorOfVerdict[a.verdict]
	}
	page = Page{CaughtUp: a.caughtUp, Withheld: a.withheld(), Backlog: p.backlogAfter(a)}
	if a.dropped != nil {
		page.Dropped = &Dropped{Segment: p.segment, After: *a.dropped}
		if p.scan.state != noScan && p.scan.through.After(*a.dropped) {
			p.scan.state, p.scan.lossEpoch = scanUnconfirmed, math.MaxUint64
		}
	}
	for i, next := range a.places {
		part := Part{place: next, scan: p.scanAfter(a, next, a.caughtUp && i == len(a.places)-1)}
		page.Parts, page.CaughtUp = append(page.Parts, part), a.caughtUp && part.scan.state != scanning
	}
	for blocks := codec.NewReader(a.blocks); blocks.More() && err == nil; {
		epoch := blocks.Uint()
		err = errors.Join(visitBlock(blocks.Bytes(), func(c *Change) {
			c.Epoch = epoch
			page.Changes = append(page.Changes, *c)
		}), blocks.Err())
	}
	return page, err
}

// scanAfter returns the state of the first scan for one of the places in an answer.
func (p Part) scanAfter(a *answer, next place, atEnd bool) firstScan {
	switch {
	case p.scan.state == noScan || p.scan.state == scanConfirmed:
		return p.scan
	case !atEnd: // Only a log that covers the segment now is known to be in the segment's span.
		return p.scan
	case !p.Begun() || a.lossEpoch != p.scan.lossEpoch:
		return firstScan{state: scanning, through: next.after, lossEpoch: a.lossEpoch, from: next.segment.First}
	case p.scan.state == scanPaused:
		p.scan.state, p.scan.through = scanning, next.after
		return p.scan.within(next.segment)
	}
	return firstScan{state: scanConfirmed, through: p.scan.through}
}

func (p Part) advanceScan(result *kv.Result) (page Page, _ error) {
	if inFleet := p.scan.through.Epoch != 0; inFleet && result.Epoch != p.scan.through.Epoch {
		p.scan.state = scanPaused
		return Page{Parts: []Part{p}}, nil
	}
	p.scan.state, p.scan.from, p.scan.after = scanUnconfirmed, 0, nil
	for _, row := range result.Items {
		if !row.Found {
			rest, ok := kv.ParseSegment(row.Value)
			if !ok {
				return Page{}, codec.ErrMalformed
			}
			p.scan.state, p.scan.from, p.scan.after = scanning, rest.First, bytes.Clone(row.Key)
		} else if row.Version <= p.scan.through.Clock {
			page.Changes = append(page.Changes, Change{
				Kind: Scanned, Key: row.Key, Value: row.Value, Version: row.Version, Expires: row.Expires, Epoch: p.after.Epoch,
			})
		}
	}
	page.Parts = []Part{p}
	return page, nil
}
