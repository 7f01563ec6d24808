package admin

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// askNextAfter is how long a node may be silent before another is asked too.
	askNextAfter = 100 * time.Millisecond

	// quorumPatience is how long an answer without a quorum is held back, in
	// case it came from the small side of a cut.
	quorumPatience = 500 * time.Millisecond
)

// A Finder finds a node that can speak for its cell, among some that may be
// dead, paused or cut off.
type Finder struct {
	Addrs []string
	Token string
}

type answer struct {
	node   Client
	status Status
	err    error
}

// HasQuorum reports whether every cell's group answered.
func (s Status) HasQuorum() bool {
	return len(s.Cells) > 0 && !slices.ContainsFunc(s.Cells, func(c CellStatus) bool { return !c.Quorum })
}

// Find returns a node and the status that it gave: the first with a quorum, or
// else the first to answer.
func (f Finder) Find(ctx context.Context) (Client, Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(f.Addrs))
	best := answer{err: errors.New("no node's address is known")}
	for asked, heard := 0, 0; heard < len(f.Addrs); {
		var next <-chan time.Time
		if asked < len(f.Addrs) {
			go ask(ctx, Client{Addr: f.Addrs[asked], Token: f.Token}, answers)
			asked, next = asked+1, time.After(askNextAfter)
		}
		select {
		case <-next:
		case a := <-answers:
			if heard++; a.err == nil && a.status.HasQuorum() {
				return a.node, a.status, nil
			}
			if a.err == nil && best.err != nil {
				time.AfterFunc(quorumPatience, cancel)
			}
			if heard == 1 || a.rank() > best.rank() {
				best = a
			}
		}
	}
	return best.node, best.status, best.err
}

func ask(ctx context.Context, node Client, answers chan<- answer) {
	status, err := node.Status(ctx)
	answers <- answer{node, status, err}
}

// rank orders answers by how much they say: no word at all, a node's reason for
// refusing, and then statuses by the live nodes that they show.
func (a answer) rank() int {
	if a.err == nil {
		return 2 + a.status.Live()
	}
	if _, ok := errors.AsType[*Error](a.err); ok {
		return 1
	}
	return 0
}

// Live counts the live nodes.
func (s Status) Live() (n int) {
	for _, node := range s.Nodes {
		if node.State == Live {
			n++
		}
	}
	return n
}
