package changefeed

import (
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A place says how far a consumer has come with a segment of positions. It names no range or cell, and no node keeps it.
// It is sent to whichever range holds the position log.
type place struct {
	segment    kv.Segment
	step       step
	generation kv.Timestamp
	log        keyspace.Position
	next       uint64 // For reading: the number of the next record.

	// after is the stamp that came before that record. The consumer has had all the segment's changes up to it. If the
	// log has another there, those changes were from a history that the range has since lost.
	after   Stamp
	afterIn keyspace.Position // The log that had that stamp. One in another span may have the same by chance.

	// epoch is for entering and searching. The consumer's way to this log was right as of that epoch. A log that was born in
	// a later one may have taken the segment from yet another.
	epoch uint64

	// coveredIn is the last epoch in which the consumer has seen a log cover the whole segment. The log that took the
	// segment over from that one is not to the left of successor.
	coveredIn uint64
	successor keyspace.Position
}

// A step is what a range must do with a place.
type step uint8

// The values are part of the format of cursors.
const (
	beginning step = iota // Go to the end of the log that covers the position.
	reading               // Go on in the log.
	entering              // The log to the left covers the segment no longer, so go to the start of this one.
	searching             // Find the last stamp up to after, in the log that covers the position or in one to its left.
	seeking               // The same, for a consumer that has only a time, in after. See StartAt.
)

// isFirstRequest reports whether no range has answered for the place yet.
func (p *place) isFirstRequest() bool {
	return p.step == beginning || p.step == seeking && p.generation == 0
}

func appendPlace(b []byte, p *place) []byte {
	b = codec.AppendWord(codec.AppendWord(b, p.segment.First), p.segment.Last)
	b = codec.AppendInt(codec.AppendUint(b, p.step), p.generation)
	b = codec.AppendUint(codec.AppendUint(b, p.segment.First-p.log), p.next)
	b = codec.AppendUint(codec.AppendUint(appendStamp(b, p.after), p.epoch), p.afterIn^p.log)
	return codec.AppendUint(codec.AppendUint(b, p.coveredIn), p.successor)
}

const minPlaceSize = kv.SegmentSize + 10

func readPlace(r *codec.Reader) place {
	p := place{segment: kv.Segment{First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word())}}
	p.step, p.generation = step(r.UintUpTo(uint64(seeking))), kv.Timestamp(r.Int())
	p.log = p.segment.First - keyspace.Position(r.UintUpTo(uint64(p.segment.First)))
	p.next, p.after, p.epoch = r.Uint(), readStamp(r), r.Uint()
	p.afterIn = p.log ^ keyspace.Position(r.Uint())
	p.coveredIn, p.successor = r.Uint(), keyspace.Position(r.Uint())
	if p.segment.First > p.segment.Last {
		r.Fail()
	}
	return p
}

// A verdict says whether a range could go on from a place.
type verdict uint8

// The values are part of the wire format.
const (
	goesOn verdict = iota
	noFeed
	otherGeneration
	trimmed
	historyLost
	notYetOn
)

// An answer is what a range makes of a place.
type answer struct {
	verdict   verdict
	lossEpoch uint64 // The span's.

	// dropped is set if the changes that the consumer has had after this stamp are not in the range's history.
	dropped *Stamp

	// assumed is the stamp before an Excerpt.
	assumed *Stamp

	// left counts the records that the log has beyond the last place. Those of this page had recordSize bytes on average.
	left, recordSize uint64

	places   []place // They cover the segment.
	caughtUp bool    // The last of them is at the end of its log.
	blocks   []byte  // Each is an epoch, and a block after its length.
}

// withhold says that the log has so many records beyond the last place, and that the first may not be shown yet. The answer then has
// caughtUp and no left, so that a consumer pauses. The count takes the place of recordSize, which means nothing without left.
func (a *answer) withhold(records uint64) { a.left, a.recordSize = 0, withheldBase+records }

const withheldBase = 1 << 32 // No record is so large.

func (a *answer) withheld() uint64 {
	return max(a.recordSize, withheldBase) - withheldBase
}

func (a *answer) encode() []byte {
	b := make([]byte, 0, len(a.blocks)+(1+len(a.places))*4*minPlaceSize)
	b = codec.AppendBool(codec.AppendUint(codec.AppendUint(b, a.verdict), a.lossEpoch), a.caughtUp)
	for _, s := range [...]*Stamp{a.dropped, a.assumed} {
		if b = codec.AppendBool(b, s != nil); s != nil {
			b = appendStamp(b, *s)
		}
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, a.left), a.recordSize), len(a.places))
	for i := range a.places {
		b = appendPlace(b, &a.places[i])
	}
	return append(b, a.blocks...)
}

func answerIn(result *kv.Result) (answer, error) {
	if len(result.Items) != 1 {
		return answer{}, codec.ErrMalformed
	}
	return parseAnswer(result.Items[0].Value)
}

func parseAnswer(b []byte) (answer, error) {
	r := codec.NewReader(b)
	a := answer{verdict: verdict(r.UintUpTo(uint64(notYetOn))), lossEpoch: r.Uint(), caughtUp: r.Bool()}
	for _, s := range [...]**Stamp{&a.dropped, &a.assumed} {
		if r.Bool() {
			*s = new(readStamp(r))
		}
	}
	a.left, a.recordSize = r.Uint(), r.Uint()
	for range r.Count(minPlaceSize) {
		a.places = append(a.places, readPlace(r))
	}
	if a.blocks = r.Rest(); a.verdict == goesOn && len(a.places) == 0 {
		r.Fail()
	}
	return a, r.Err()
}
