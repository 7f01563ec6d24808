package scheduler

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// replaceOnlyMachine removes the one machine of east, and adds another of its name. It returns the old one.
func (s *story) replaceOnlyMachine() *machine {
	east, old := s.cells[0], s.machineNamed("e1")
	old.kill()
	east.members = new(cell.Map)
	s.play("pass 1s")
	east.members = new(cell.Map)
	east.addMachine("e1", "rack-0")
	return old
}

func TestARemovedNodeCannotSpeakForTheNodeThatHasItsName(t *testing.T) {
	s := newStory(t, "found 1 east")
	old := s.replaceOnlyMachine()
	s.expect(t, "web/0 starts", "run name: web, kind: service, command: [serve]", "pass 3s")
	old.boot()
	s.expectNo(t, "web/0", "pass 30s")
}

func TestALoanDoesNotPassToANewNodeOfTheSameName(t *testing.T) {
	for _, step := range []string{"pass 0s", "kill-leader east"} {
		s := newStory(t, "found 1 east", "lend east sale e1")
		s.replaceOnlyMachine()
		s.expect(t, "nightly/0 starts", step, "pass 3s", "run name: nightly, command: [serve]", "pass 1s")
	}
}
