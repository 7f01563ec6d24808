package client

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// A backoff is the state of a call that has been refused for load.
type backoff struct {
	refusals   int
	retryAfter time.Duration // What the latest refusal asked for.
	until      time.Time
	heapIndex  int
}

// refused sets the time of the next attempt: exponential backoff with jitter, and never less than the node asked for.
func (b *backoff) refused(retryAfter time.Duration, now time.Time) {
	b.retryAfter = min(max(retryAfter, 0), time.Hour)
	exponential := max(b.retryAfter, minBackoff) << min(b.refusals, 7)
	delay := max(b.retryAfter, min(exponential, maxBackoff))
	b.until = now.Add(delay + rand.N(delay))
	b.refusals++
}

// A backoffHeap orders calls by the end of their backoff, with the earliest on top.
type backoffHeap []*call

func (h *backoffHeap) remove(c *call) { heap.Remove(h, c.backoff.heapIndex) }

func (h backoffHeap) Len() int           { return len(h) }
func (h backoffHeap) Less(i, j int) bool { return h[i].backoff.until.Before(h[j].backoff.until) }

func (h backoffHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].backoff.heapIndex = i
	h[j].backoff.heapIndex = j
}

func (h *backoffHeap) Push(x any) {
	c := x.(*call)
	c.backoff.heapIndex = len(*h)
	*h = append(*h, c)
}

func (h *backoffHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return c
}
