package rejoin

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestARestartedReplicaIsWarmOnlyIfWarmWitnessesMeetEveryMajority(t *testing.T) {
	var (
		leader    = Testimony{Sound: true, Warm: true, MayLead: true}
		follower  = Testimony{Sound: true, Warm: true}
		cold      = Testimony{Sound: true}
		restarted = Testimony{}
	)
	const term = 5
	for name, c := range map[string]struct {
		witnesses []Testimony
		warm      bool
		term      uint64
	}{
		"one of three restarts":            {[]Testimony{leader, follower}, true, term},
		"two of five restart":              {[]Testimony{leader, follower, follower, restarted}, true, term},
		"the range was cold already":       {[]Testimony{cold, cold}, false, term},
		"all restart":                      {[]Testimony{restarted, restarted}, false, term},
		"two of three, beside a follower":  {[]Testimony{follower, restarted}, false, term},
		"two of three, beside the leader":  {[]Testimony{leader, restarted}, false, term + 1},
		"three of five, beside the leader": {[]Testimony{leader, follower, restarted, restarted}, false, term + 1},
	} {
		nodes := []cell.NodeID{1, 2, 3, 4, 5}[:len(c.witnesses)+1]
		r := cell.NewRange(2, keyspace.Whole(2), nodes)
		self, _ := r.ReplicaOn(1)
		q := Start(self.ID, firstNonce, 0, 0)
		for range 2 { // A witness that has restarted begins a new round.
			for i, w := range c.witnesses {
				w.Nonce, w.Range, w.Term = q.Question().Nonce, &r, term
				q.Hear(nodes[i+1], w)
			}
		}
		if q.Judge(Testimony{Range: &r, Term: term}, 0); q.Mute() || q.Warm() != c.warm || q.Term() != c.term {
			t.Errorf("%s: the replica is in term %d; mute: %v, warm: %v", name, q.Term(), q.Mute(), q.Warm())
		}
	}
}
