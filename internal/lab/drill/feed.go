package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/feedcheck"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// FeedWrong is the check that the table's change feed keeps P28. Options.Feed turns it on.
const FeedWrong history.Check = "feed_wrong"

const (
	feedKeys    = 200
	feedWriters = 8 // In each place.
)

// A feedLoad has writers and a consumer in each of several places, from the first scene to the last.
type feedLoad struct {
	stopWriting, stopReading context.CancelFunc
	writers                  sync.WaitGroup
	readers                  errgroup.Group

	mu        sync.Mutex
	dice      *rand.Rand
	record    feedcheck.Record
	consumers []*feedConsumer
}

type feedConsumer struct {
	*feedcheck.Consumer
	table *client.Table
	feed  *client.Feed
}

// openFeed gives the table under load a feed, so its consumers also get all the other writes of the drill.
func (s *stage) openFeed() {
	s.operate(func(ctx context.Context, node adminapi.Client) error {
		_, err := node.AlterTable(ctx, adminapi.TableChange{Name: s.table, Feed: new(s.feedRetention())})
		return err
	})
	places := []string{everywhere, outside}
	for _, name := range s.cells() {
		places = append(places, s.nodesOf(name)[0])
	}
	l := &feedLoad{dice: rand.New(rand.NewPCG(s.Seed, uint64(len(places))))}
	for i, place := range places {
		cfg, err := s.clientAt(place)
		s.must(err)
		c, err := client.New(cfg)
		s.must(err)
		s.open = append(s.open, c)
		consumer := &feedConsumer{table: c.Table(s.table)}
		consumer.feed, err = consumer.table.Changes(s.ctx, client.FeedOptions{ScanFirst: i == 0})
		s.must(err)
		consumer.Consumer = l.record.NewConsumer(place, i == 0, func(string) bool { return true })
		l.consumers = append(l.consumers, consumer)
	}
	var writing, reading context.Context
	writing, l.stopWriting = context.WithCancel(s.ctx)
	reading, l.stopReading = context.WithCancel(s.ctx)
	for _, c := range l.consumers {
		l.readers.Go(func() error { return l.consume(reading, c, false) })
		for range feedWriters {
			l.writers.Go(func() { l.keepWriting(writing, c.table, s.Cells > 1) })
		}
	}
	s.feedLoad = l
	s.hold(warmUp)
}

func (s *stage) feedRetention() adminapi.Millis {
	if s.Feed {
		return adminapi.MillisOf(24 * time.Hour)
	}
	return 0
}

func (l *feedLoad) keepWriting(ctx context.Context, table *client.Table, hasStandbys bool) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		l.mu.Lock()
		w := l.record.NextWrite(l.dice, feedKeys)
		w.WaitRemote = hasStandbys && l.dice.IntN(10) == 0
		l.mu.Unlock()
		var wait client.Option
		if w.WaitRemote {
			wait = client.WaitRemote()
		}
		call, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		result, err := table.Txn(call, []client.Op{clientOp(w.Op)}, wait)
		if cancel(); err == nil {
			l.mu.Lock()
			l.record.Acknowledge(w, kv.Item{Value: result.Value, Version: kv.Version(result.Version)}, result.Epoch)
			l.mu.Unlock()
		}
	}
}

func clientOp(op kv.Op) client.Op {
	switch key := string(op.Key); {
	case op.Kind == kv.Add:
		return client.Add(key, op.By)
	case op.Kind == kv.Delete:
		return client.Delete(key)
	case op.TTL != 0:
		return client.Put(key, op.Value, client.IfAbsent(), client.TTL(op.TTL))
	default:
		return client.Put(key, op.Value)
	}
}

// consume reads until the context ends, or else until it has caught up.
func (l *feedLoad) consume(ctx context.Context, c *feedConsumer, untilCaughtUp bool) error {
	for {
		batch, err := c.feed.Next(ctx)
		if err != nil && (untilCaughtUp || ctx.Err() == nil) {
			return err
		}
		c.take(batch)
		if untilCaughtUp && batch.CaughtUp || !untilCaughtUp && ctx.Err() != nil {
			return nil
		}
	}
}

func (c *feedConsumer) take(batch client.ChangeBatch) {
	for _, dropped := range batch.Dropped {
		c.Drop(func(e feedcheck.Event) bool {
			return dropped.Covers(client.Change{Position: client.TagHash(client.Position(e.Key)), Epoch: e.Epoch, Version: client.Version(e.Version)})
		})
	}
	for _, change := range batch.Changes {
		c.Deliver(feedcheck.Event{
			Key: change.Key, Value: string(change.Value), Version: int64(change.Version), Epoch: change.Epoch,
			Deleted: change.Deleted, Expired: change.Expired, Scanned: change.Scanned,
		})
	}
}

// closeFeed has each consumer start again from its cursor and catch up, and then judges what they got.
func (s *stage) closeFeed() {
	l := s.feedLoad
	l.stopWriting()
	l.writers.Wait()
	l.stopReading()
	s.must(l.readers.Wait())
	s.hold(warmUp) // A write whose outcome is unknown may still be on its way.
	ctx, cancel := s.patiently()
	defer cancel()
	delivered, dropped := 0, 0
	for _, c := range l.consumers {
		var err error
		c.feed, err = c.table.Changes(ctx, client.FeedOptions{After: c.feed.Cursor()})
		s.must(err)
		s.must(l.consume(ctx, c, true))
		delivered, dropped = delivered+c.Delivered, dropped+c.Dropped
	}
	rows := map[string]feedcheck.Event{}
	for row, err := range l.consumers[0].table.ScanAll(ctx, feedcheck.Prefix, client.AcrossTags(""), client.Limit(client.MaxScanLimit)) {
		s.must(err)
		rows[row.Key] = feedcheck.Event{Key: row.Key, Value: string(row.Value), Version: int64(row.Version)}
	}
	if err := l.record.Check(rows, s.mayHaveDropped()); err != nil {
		s.fail(FeedWrong, "%v", err)
	}
	s.measure("changes delivered", float64(delivered), nil)
	s.measure("delivered changes that were dropped", float64(dropped), nil)
}

// mayHaveDropped returns a test of whether a write's epoch has ended, in a drill that has had a failover.
func (s *stage) mayHaveDropped() func(feedcheck.Event) bool {
	var spans []adminapi.SpanStatus
	if s.failedOver {
		spans = s.spans()
	}
	return func(e feedcheck.Event) bool {
		position := fmt.Sprintf("%016x", client.Position(e.Key))
		return slices.ContainsFunc(spans, func(span adminapi.SpanStatus) bool {
			return span.First <= position && position <= span.Last && span.Epoch > e.Epoch
		})
	}
}
