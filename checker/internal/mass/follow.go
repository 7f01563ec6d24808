package mass

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/client"
)

// roundTrip is how far the consumers are from every node.
const roundTrip = 80 * time.Millisecond

// dialFar returns a connection on which all that arrives is a round trip late.
func dialFar(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	type chunk struct {
		data []byte
		due  time.Time
	}
	near, far := net.Pipe()
	chunks := make(chan chunk, 4096)
	go func() {
		io.Copy(conn, far)
		conn.Close()
	}()
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			n, err := conn.Read(buffer)
			if chunks <- (chunk{slices.Clone(buffer[:n]), time.Now().Add(roundTrip)}); err != nil {
				return
			}
		}
	}()
	go func() {
		defer far.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			far.Write(c.data) // After an error, the rest is dropped.
		}
	}()
	return near, nil
}

// A consumer has every change of the counters of IDsMain, in order. So each must be one more than those that no failover has dropped.
type consumer struct {
	*load
	cursor client.FeedCursor
	had    map[string][]client.Change
}

func (c *consumer) take(batch client.ChangeBatch) {
	for _, dropped := range batch.Dropped {
		c.count("notices of dropped changes")
		for key, changes := range c.had {
			c.had[key] = slices.DeleteFunc(changes, dropped.Covers)
		}
	}
	for _, change := range batch.Changes {
		if !strings.HasPrefix(change.Key, counterPrefix) {
			continue
		}
		c.count("changes")
		if want := strconv.Itoa(len(c.had[change.Key]) + 1); string(change.Value) != want {
			c.violation("%s should have become %s, and became %s at version %d of epoch %d", change.Key, want, change.Value, change.Version, change.Epoch)
		}
		c.had[change.Key] = append(c.had[change.Key], client.Change{Version: change.Version, Epoch: change.Epoch, Position: change.Position})
	}
}

// catchUp opens the feed at the cursor, and reports whether it has caught up within a time.
func (c *consumer) catchUp(limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	feed, err := c.table.Changes(ctx, client.FeedOptions{After: c.cursor})
	for err == nil {
		var batch client.ChangeBatch
		if batch, err = feed.Next(ctx); err == nil {
			c.take(batch)
			if c.cursor = feed.Cursor(); batch.CaughtUp {
				return true
			}
		}
	}
	c.count("feeds that ended with " + codeOf(err))
	return false
}

// finish compares the last changes with the rows.
func (c *consumer) finish() {
	if !c.catchUp(patience) {
		c.violation("a consumer did not catch up")
		return
	}
	everyOwner(func(owner int) {
		for k := owner * countersPerOwner; k < (owner+1)*countersPerOwner; k++ {
			a, err := c.insist(client.Get(counterKey(k)))
			if sum, _ := a.Int(); err != nil || int(sum) != len(c.had[counterKey(k)]) {
				c.violation("%s is %d, after %d changes: %v", counterKey(k), sum, len(c.had[counterKey(k)]), err)
			}
		}
	})
}

// FollowMain runs distant consumers of the feed until SIGTERM, which must come after IDsMain has ended. They are often far behind,
// and one keeps starting again from the beginning, so they read ahead while the faults go on.
func FollowMain([]string) error {
	l := &load{dial: dialFar}
	if err := l.connect(); err != nil {
		return err
	}
	start := &consumer{load: l, had: map[string][]client.Change{}}
	if !start.catchUp(time.Minute) {
		return errors.New("the feed did not open")
	}
	fmt.Println("the feed is open")
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var wg sync.WaitGroup
	for _, startsAgain := range []bool{false, true} {
		wg.Go(func() {
			c := &consumer{l, start.cursor, map[string][]client.Change{}}
			for ctx.Err() == nil {
				if c.catchUp(2*time.Second+rand.N(20*time.Second)) && startsAgain {
					c.cursor, c.had = start.cursor, map[string][]client.Change{}
				}
				select {
				case <-ctx.Done():
				case <-time.After(rand.N(25 * time.Second)):
				}
			}
			c.finish()
		})
	}
	wg.Wait()
	return l.verdict("changes")
}
