package feedcheck

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestEachKindOfFaultIsFound(t *testing.T) {
	const counter, lease, plain = counterPrefix + "1", leasePrefix + "1", plainPrefix + "1"
	put := func(key, value string, version int64) Event { return Event{Key: key, Value: value, Version: version} }
	for want, c := range map[string]struct {
		delivered    []Event
		row, written Event
	}{
		"":                       {delivered: []Event{put(counter, "1", 5), put(counter, "2", 6)}, row: put(counter, "2", 6)},
		"did not rise by one":    {delivered: []Event{put(counter, "1", 5), put(counter, "3", 7)}, row: put(counter, "3", 7)},
		"out of order":           {delivered: []Event{put(plain, "b", 6), put(plain, "a", 5)}, row: put(plain, "a", 5)},
		"an expiry is missing":   {delivered: []Event{put(lease, "a", 5), put(lease, "b", 6)}, row: put(lease, "b", 6)},
		"missing key was delet":  {delivered: []Event{{Key: plain, Version: 5, Deleted: true}}},
		"no ttl expired":         {delivered: []Event{put(plain, "a", 5), {Key: plain, Version: 6, Deleted: true, Expired: true}}},
		"but its row is":         {row: put(plain, "a", 5)},
		"lacks the acknowledged": {delivered: []Event{put(plain, "b", 6)}, row: put(plain, "b", 6), written: put(plain, "a", 5)},
	} {
		var r Record
		consumer := r.NewConsumer("only", false, func(string) bool { return true })
		for _, e := range c.delivered {
			consumer.Deliver(e)
		}
		if w := c.written; w.Key != "" {
			r.Acknowledge(Write{Op: kv.Op{Kind: kv.Put, Key: []byte(w.Key), Value: []byte(w.Value)}, number: 1}, kv.Item{Version: kv.Version(w.Version)}, 0)
		}
		err := r.Check(map[string]Event{c.row.Key: c.row}, func(Event) bool { return false })
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
