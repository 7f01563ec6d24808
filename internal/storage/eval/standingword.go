package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Under an operator's standing word no disk is put back. So a home that was warm while the word stood still has all its
// writes, and need not wait for a follower or a keeper that is down. See journal/8010.

// A WordNote says that a range was warm after a standing word had been given.
type WordNote struct {
	Until      kv.Timestamp    // The end of that word.
	TrustEpoch cell.TrustEpoch // A trust gives up writes whatever the word says.
}

// LacksNoteOf reports whether the range is a home that has yet to note a word.
func (e *Evaluator) LacksNoteOf(word *cell.StandingWord) bool {
	span := &e.batch.Meta.Span
	return span.Role.Mode == Home && span.Word != e.noteOf(word)
}

// NoteWord is for a leader that has been warm, and has had a quorum, since it learned of the word.
func (e *Evaluator) NoteWord(word *cell.StandingWord) {
	e.batch.Meta.Span.Word, e.stamp = e.noteOf(word), true
}

func (e *Evaluator) noteOf(word *cell.StandingWord) WordNote {
	return WordNote{Until: kv.TimestampOf(word.Until), TrustEpoch: e.trustEpoch}
}

// AwaitedUnder returns for how long the range has waited only to be compared, if a word has covered it without a break since
// it was last warm. The word may have replaced the one that it noted.
func (e *Evaluator) AwaitedUnder(word *cell.StandingWord) (waited time.Duration, covered bool) {
	note, closure := e.batch.Meta.Span.Word, e.closure()
	awaits := e.gate.current && closure.Follower != 0 && closure == Closure{Follower: closure.Follower}
	return e.now.Mono - e.gate.currentSince, awaits && note.Until > kv.TimestampOf(word.Given) && note.TrustEpoch == e.trustEpoch
}

// WaiveComparisons is for a range that is covered by a word which still stands.
func (e *Evaluator) WaiveComparisons() { e.gate.waived = true }
