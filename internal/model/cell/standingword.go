package cell

import "time"

// MaxWordTerm bounds a StandingWord. A restore brings the word back with the disk, so only time can end it.
const MaxWordTerm = 7 * 24 * time.Hour

// A StandingWord is an operator's promise that no disk will be put back for a while. Nodes that restart meanwhile may
// vouch for their own disks. It is never changed once it is shared. See journal/6341.
type StandingWord struct {
	By    string    `json:"by,omitempty"` // The name of the operator's token.
	Given time.Time `json:"given"`
	Until time.Time `json:"until"`

	// NoRestoreBefore is the latest end of this word and of those that it has replaced. Copies of disks may have any of them.
	NoRestoreBefore time.Time `json:"no_restore_before,omitzero"`
	Withdrawn       bool      `json:"withdrawn,omitempty"`

	// Witnesses are addresses of nodes in other cells, which can be asked for the time while no range has a leader.
	Witnesses []string `json:"witnesses,omitempty"`
}

// Covers reports whether the word stands at a time. A nil word never does.
func (w *StandingWord) Covers(t time.Time) bool {
	return w != nil && !w.Withdrawn && !t.Before(w.Given) && t.Before(w.Until)
}

// SameAs reports whether two words, of which either may be nil, are for the same time.
func (w *StandingWord) SameAs(other *StandingWord) bool {
	if w == nil || other == nil {
		return w == other
	}
	return w.Given.Equal(other.Given) && w.Until.Equal(other.Until)
}

// A WordReport says what a node has done with a standing word.
type WordReport struct {
	Given     time.Time `json:"given,omitzero"`      // That of the word on its disk.
	VouchedAt time.Time `json:"vouched_at,omitzero"` // When its present process acted on one.
}
