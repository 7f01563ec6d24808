package adminapi

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

var (
	// MethodStandingWord gives or withdraws an operator's word that no disk will be put back, in every cell and the directory.
	// It returns the word as each then has it.
	MethodStandingWord = Declare[WordRequest, []WordStatus]("standing-word", NeedAdmin).Logged("cell policy --not-restored")

	// MethodTakeWord passes the word to one cell.
	MethodTakeWord = Declare[CellWord, None]("take-word", NeedNode)
)

// A CellWord is the standing word as one cell is to keep it. Without one, the cell's is withdrawn.
type CellWord struct {
	Word *cell.StandingWord `json:"word,omitempty"`
}

// A WordRequest replaces the standing word.
type WordRequest struct {
	Off bool          `json:"off,omitempty"` // For is then ignored.
	For time.Duration `json:"for_ns,omitempty"`
}

// CheckWordTerm refuses a time for which no standing word can be given.
func CheckWordTerm(term time.Duration) error {
	if term <= 0 || term > cell.MaxWordTerm {
		return Errorf(Invalid, "bad_request", "with --not-restored, --for must be above zero and at most %.0fh; nothing was changed", cell.MaxWordTerm.Hours())
	}
	return nil
}

// A WordStatus describes the standing word in one cell, or in the directory.
type WordStatus struct {
	Cell   string    `json:"cell"`
	Stands bool      `json:"stands"` // It has neither ended nor been withdrawn.
	By     string    `json:"given_by,omitempty"`
	Given  time.Time `json:"given"`
	Until  time.Time `json:"until"`

	// NoRestoreBefore is later than Until if the word has replaced a longer one.
	NoRestoreBefore time.Time `json:"no_restore_before"`

	// NotSavedBy names the nodes that are not known to have it on their disks. A node saves it once it has caught up.
	NotSavedBy []string    `json:"not_saved_by,omitempty"`
	Vouched    []WordVouch `json:"vouched,omitempty"`
}

// A WordVouch says that a node's present process has vouched for its disk on a standing word.
type WordVouch struct {
	Node string    `json:"node"`
	Time time.Time `json:"time"`
}
