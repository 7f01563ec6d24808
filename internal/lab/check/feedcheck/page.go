package feedcheck

import (
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// TakePage is for a consumer that drives package changefeed itself, without the client.
func (c *Consumer) TakePage(page changefeed.Page) {
	if page.Dropped != nil {
		c.Drop(func(e Event) bool {
			return page.Dropped.Covers(keyspace.PositionOf([]byte(e.Key)), changefeed.Stamp{Epoch: e.Epoch, Clock: kv.Version(e.Version)})
		})
	}
	for _, change := range page.Changes {
		expired := change.Kind == changefeed.Expired
		c.Deliver(Event{
			Key: string(change.Key), Value: string(change.Value), Version: int64(change.Version), Epoch: change.Epoch,
			Deleted: expired || change.Kind == changefeed.Deleted, Expired: expired, Scanned: change.Kind == changefeed.Scanned,
		})
	}
}

// KeysIn returns a function for NewConsumer.
func KeysIn(s kv.Segment) func(key string) bool {
	return func(key string) bool {
		p := keyspace.PositionOf([]byte(key))
		return s.First <= p && p <= s.Last
	}
}
