package directory

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// An undoubted stray lists only the writes of its own epoch.
func TestAHomeThatIsSetAsideIsDoubtedOnceItsSpanGoesOnFromOlderData(t *testing.T) {
	stray := fleet.Span{Table: fleet.JobsTable, Epoch: 2, Revision: 5, Phase: fleet.Serving, Home: fleet.Copy{Cell: "east-1", Table: 1}}
	span := fleet.Span{Table: fleet.JobsTable, Epoch: 5, Revision: fleet.Revision(9).In(7), Phase: fleet.Serving, Home: fleet.Copy{Cell: "west-1", Table: 2}}
	setAside := func(s fleet.Span) fleet.Span { s, _ = s.SetAside([]fleet.Span{stray}); return s }
	for name, c := range map[string]struct {
		span    fleet.Span
		doubted bool
	}{
		"it never does":         {setAside(span), false},
		"it does so afterwards": {withDoubtedCuts(setAside(span)), true},
		"it has done so":        {setAside(withDoubtedCuts(span)), true},
	} {
		if kept := c.span.RetiredCopies; len(kept) != 1 || c.span.Doubts(kept[0]) != c.doubted {
			t.Errorf("%s: the span keeps %+v", name, kept)
		}
	}
}
