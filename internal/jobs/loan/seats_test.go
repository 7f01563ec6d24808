package loan

import (
	"slices"
	"testing"
	"time"
)

func TestALentNodeThatDrainsIsReturnedOnlyOnceItIsEmpty(t *testing.T) {
	r := newRig(t)
	r.addCell("a", 2)
	r.tell(t, "create", []string{"sale", "1", "1h"})
	r.Pass(20 * time.Second)
	site := r.sites["a"]
	drained := site.node(r.lent()[0])
	drained.Draining = true
	if r.Pass(time.Minute); len(r.lent()) != 2 {
		t.Errorf("while %s has a task, the loan should have it and a spare, and has %v", drained.Name, r.lent())
	}
	drained.Tasks, site.clearAt[drained.Name] = 0, time.Hour
	if r.Pass(2 * time.Second); len(r.lent()) != 1 || slices.Contains(r.lent(), drained.Name) {
		t.Errorf("once %s is empty, the loan has %v", drained.Name, r.lent())
	}
}
