package mass

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// A counter is a key to which every request adds 1, under an id of the caller's own. So an answer's sum says how many were applied.
type counter struct {
	Sum   int64
	Epoch uint64
	Uses  []use // The latest of each id.
}

// A use is the first answer to an id. It is zero if the id is free.
type use struct {
	Sum       int64
	Version   client.Version
	Sent, Got time.Time
}

// idRules say what an answer may be.
type idRules struct {
	window time.Duration // The nodes' --own-id-window.
	drops  bool          // A new epoch may have lost the last writes.
}

// cutBack frees the ids of the writes after a sum.
func (c *counter) cutBack(sum int64) {
	for i := range c.Uses {
		if c.Uses[i].Sum > sum {
			c.Uses[i] = use{}
		}
	}
	c.Sum = sum
}

// take checks the answer to an id, and returns what kind it was.
func (c *counter) take(id int, a answer, sum int64, rules idRules) (kind string, _ error) {
	if a.Epoch > c.Epoch && rules.drops && a.Version != c.Uses[id].Version && sum <= c.Sum {
		c.cutBack(sum - 1)
		kind = "answers that showed a drop"
	}
	first, before := c.Uses[id], c.Sum
	if first.Version == a.Version {
		switch {
		case sum != first.Sum || !a.Duplicate:
			return "", fmt.Errorf("its first answer was %+v", first)
		case a.sent.Sub(first.Got) > 2*rules.window:
			return "", fmt.Errorf("it is still remembered after %v", a.sent.Sub(first.Got))
		case a.Epoch > c.Epoch && sum < c.Sum: // It says nothing of later writes.
			return "repeats in a later epoch", nil
		}
		c.Epoch = max(c.Epoch, a.Epoch)
		return "repeats", nil
	}
	c.Sum, c.Epoch, c.Uses[id] = sum, a.Epoch, use{sum, a.Version, a.sent, a.got}
	switch {
	case first.Version != 0 && a.got.Sub(first.Sent) < rules.window:
		return "", fmt.Errorf("it was applied twice within %v; its first answer was %+v", a.got.Sub(first.Sent), first)
	case sum != before+1:
		return "", fmt.Errorf("the sum before it was %d, and its last use %+v", before, first)
	case first.Version != 0:
		return "ids used again after their window", nil
	case kind == "":
		kind = "new ids"
	}
	return kind, nil
}

const (
	countersPerOwner = 4
	counterPrefix    = "counter-"
)

type idLoad struct {
	load
	rules    idRules
	counters []counter
}

func counterKey(k int) string { return fmt.Sprint(counterPrefix, k) }

func (l *idLoad) send(k, id int) {
	c := &l.counters[k]
	if id == len(c.Uses) {
		c.Uses = append(c.Uses, use{})
	}
	name := fmt.Sprintf("order-%d-%d", k, id)
	a, err := l.insist(client.Add(counterKey(k), 1), client.RequestID(name))
	if codeOf(err) == tooOld && c.Uses[id].Version != 0 && a.got.Sub(c.Uses[id].Sent) > l.rules.window {
		l.count("old ids that were answered unknown")
		return
	} else if err != nil {
		l.violation("%s: %v", name, err)
		return
	}
	sum, _ := a.Int()
	if kind, err := c.take(id, a, sum, l.rules); err != nil {
		l.violation("%s got the sum %d at version %d, from %s in epoch %d (duplicate: %t), but %v", name, sum, a.Version, a.Cell, a.Epoch, a.Duplicate, err)
	} else {
		l.count(kind)
	}
}

// step sends a new id, or else one that may be of any age, or one of the latest.
func (l *idLoad) step(owner int) {
	k := owner*countersPerOwner + rand.IntN(countersPerOwner)
	switch used, choice := len(l.counters[k].Uses), rand.IntN(10); {
	case used == 0 || choice < 7:
		l.send(k, used)
	case choice < 9:
		l.send(k, rand.IntN(used))
	default:
		l.send(k, used-1-rand.IntN(min(used, 8)))
	}
}

// repeatAll sends the ids again in a random order, for as long as it may. A new one then shows each sum.
func (l *idLoad) repeatAll(limit time.Duration) {
	everyOwner(func(owner int) {
		for k := owner * countersPerOwner; k < (owner+1)*countersPerOwner; k++ {
			end := time.Now().Add(limit / countersPerOwner)
			for _, id := range rand.Perm(len(l.counters[k].Uses)) {
				if time.Now().Before(end) {
					l.send(k, id)
				}
			}
			l.send(k, len(l.counters[k].Uses))
		}
	})
}

// goBackToBackup reads how far each counter had come in a restored backup.
func (l *idLoad) goBackToBackup() {
	everyOwner(func(owner int) {
		for k := owner * countersPerOwner; k < (owner+1)*countersPerOwner; k++ {
			a, err := l.insist(client.Get(counterKey(k)))
			sum, _ := a.Int()
			if err != nil || sum > l.counters[k].Sum {
				l.violation("%s was restored as %d, and never passed %d: %v", counterKey(k), sum, l.counters[k].Sum, err)
			}
			l.counters[k].cutBack(sum)
		}
	})
}

// IDsMain sends own ids and repeats them until SIGTERM, and saves every first answer in a folder.
func IDsMain(args []string) error {
	l := &idLoad{counters: make([]counter, owners*countersPerOwner)}
	fs := flag.NewFlagSet("ids", flag.ExitOnError)
	rate := fs.Int("rate", 4000, "calls a second")
	restored := fs.Bool("restored", false, "only repeat the folder's ids, in a fleet into which a backup was restored")
	fs.DurationVar(&l.rules.window, "window", 12*time.Hour, "the nodes' --own-id-window")
	fs.BoolVar(&l.rules.drops, "drops", false, "a failover may drop the last writes")
	fs.Parse(args)
	path := filepath.Join(fs.Arg(0), "ids.gob.gz")
	if err := l.connect(); err != nil {
		return err
	}
	if *restored {
		if err := history.Decode(path, &l.counters); err != nil {
			return err
		}
		l.goBackToBackup()
		l.repeatAll(20 * time.Second)
		return l.verdict("repeats")
	}
	untilStopped(*rate, l.step)
	l.repeatAll(20 * time.Second)
	if err := history.Save(path, l.counters); err != nil {
		return err
	}
	return l.verdict("new ids", "repeats")
}
