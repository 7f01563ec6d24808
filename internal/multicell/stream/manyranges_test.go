package stream

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestARoundOfAnswersWalksTheFeedsOnce(t *testing.T) {
	const ranges, rounds = 2000, 5
	m := memberAt(50)
	for range ranges {
		m.feeds = append(m.feeds, new(feed))
	}
	r := &receiver{members: []*member{m}}
	r.refresh()
	order := rand.New(rand.NewPCG(1, 2))
	for round := 1; round <= rounds; round++ {
		askedAt, before := time.Duration(round)*time.Second, r.fresh
		for _, i := range order.Perm(ranges) {
			if r.fresh != before {
				t.Fatalf("in round %d the lag fell before every range had answered", round)
			}
			m.feeds[i].note(sample{askedAt: askedAt, last: 50})
			r.refreshFeed(m, m.feeds[i])
		}
		if r.fresh != (moment{at: askedAt, known: true}) {
			t.Fatalf("after round %d the lag counts from %+v", round, r.fresh)
		}
	}
	if r.walks > rounds+1 {
		t.Errorf("%d rounds of answers walked the feeds %d times", rounds, r.walks)
	}
}
