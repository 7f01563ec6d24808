package logs

import (
	"context"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A fakeNode has a line at each of some seconds, and gives two to a page.
type fakeNode struct {
	mu      sync.Mutex
	seconds []int
	gate    chan struct{} // If set, answers are held until it is closed.
}

func (n *fakeNode) print(seconds ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.seconds = append(n.seconds, seconds...)
}

func (n *fakeNode) output(ctx context.Context, req adminapi.OutputRequest) (page adminapi.OutputPage, err error) {
	n.mu.Lock()
	from := int(req.Cursor["run"])
	to := min(from+2, len(n.seconds))
	for _, second := range n.seconds[from:to] {
		page.Lines = append(page.Lines, adminapi.OutputLine{Time: time.Unix(int64(second), 0), Text: strconv.Itoa(second)})
	}
	page.Cursor, page.More = adminapi.Cursor{"run": int64(to)}, to < len(n.seconds)
	n.mu.Unlock()
	if n.gate != nil {
		select {
		case <-n.gate:
		case <-ctx.Done():
		}
	}
	return page, nil
}

func (n *fakeNode) serve(t *testing.T, name string, state adminapi.NodeState) adminapi.NodeStatus {
	server := httptest.NewServer(adminapi.Serve(n.output))
	t.Cleanup(server.Close)
	return adminapi.NodeStatus{Name: name, State: state, Addr: server.Listener.Addr().String()}
}

func read(t *testing.T, r *Reader, wait time.Duration) string {
	var texts []string
	for line := range r.Read(t.Context(), wait) {
		texts = append(texts, line.Text)
	}
	return strings.Join(texts, " ")
}

func TestLinesComeOnceAndInOrder(t *testing.T) {
	a, b, dead := &fakeNode{seconds: []int{1, 2, 3, 7, 8}}, &fakeNode{seconds: []int{4, 5, 6, 9}}, &fakeNode{gate: make(chan struct{})}
	var silenced []string
	r := NewReader(Config{Timeout: 30 * time.Second, Silenced: func(node string) { silenced = append(silenced, node) }})
	fleet := adminapi.Status{Nodes: []adminapi.NodeStatus{a.serve(t, "a", adminapi.Live), b.serve(t, "b", adminapi.Live), dead.serve(t, "dead", adminapi.Dead), {Name: "idle"}}}
	r.Cover(NodesOf(adminapi.JobStatus{Nodes: []string{"a", "b", "dead", "removed"}}, fleet))
	if got := read(t, r, Patiently); got != "1 2 3 4 5 6 7 8 9" {
		t.Errorf("got %q", got)
	}
	b.print(10)
	if got := read(t, r, Patiently); got != "10" {
		t.Errorf("then got %q", got)
	}
	if slices.Sort(silenced); !slices.Equal(silenced, []string{"dead", "removed"}) || !slices.Equal(r.Silent(), silenced) {
		t.Errorf("it mentioned %q, and names %q", silenced, r.Silent())
	}
}

func TestASlowNodeHoldsUpNoOther(t *testing.T) {
	quick, slow := &fakeNode{seconds: []int{2}}, &fakeNode{seconds: []int{1}, gate: make(chan struct{})}
	r := NewReader(Config{Timeout: time.Hour})
	r.Cover([]adminapi.NodeStatus{quick.serve(t, "quick", adminapi.Live), slow.serve(t, "slow", adminapi.Live)})
	for read(t, r, 10*time.Millisecond) != "2" {
	}
	slow.print(3)
	close(slow.gate)
	if got := read(t, r, Patiently); got != "1 3" {
		t.Errorf("got %q", got)
	}
}

// A job that has run on very many nodes names none, and is queued while all its tasks wait to run again.
func TestEveryNodeIsAskedForAQueuedJobThatRanOnTooManyToName(t *testing.T) {
	fleet := adminapi.Status{Nodes: []adminapi.NodeStatus{{Name: "a"}, {Name: "b"}}}
	for runs, want := range []int{0, 2} {
		status := adminapi.JobStatus{Tasks: []adminapi.TaskStatus{{Runs: runs}}}
		status.State = adminapi.Queued
		if nodes := NodesOf(status, fleet); len(nodes) != want {
			t.Errorf("after %d runs, it asks %+v", runs, nodes)
		}
	}
}
