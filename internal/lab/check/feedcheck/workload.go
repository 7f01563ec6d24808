package feedcheck

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Prefix begins every key of the workload. The table may have others, which are not checked.
const Prefix = "feed-"

func isOfWorkload(key string) bool { return strings.HasPrefix(key, Prefix) }

const (
	counterPrefix  = Prefix + "counter-"
	leasePrefix    = Prefix + "lease-"
	plainPrefix    = Prefix + "plain-"
	expiringSuffix = " expires"
)

// A Write is one request of the workload.
type Write struct {
	Op         kv.Op // A put, a delete or an add. Only a put has a condition, IfAbsent, or a ttl.
	WaitRemote bool  // The caller may set this.
	number     int
}

// NextWrite draws a write to one of 3*keys keys, some of which are much busier than others.
func (r *Record) NextWrite(random *rand.Rand, keys int) Write {
	r.begun++
	key := func(prefix string) []byte { return fmt.Append(nil, prefix, random.IntN(1+random.IntN(keys))) }
	op := kv.Op{Kind: kv.Put, Value: fmt.Append(nil, "write ", r.begun)}
	switch random.IntN(10) {
	case 0, 1, 2, 3:
		op = kv.Op{Kind: kv.Add, Key: key(counterPrefix), By: 1}
	case 4:
		op = kv.Op{Kind: kv.Delete, Key: key(plainPrefix)}
	case 5:
		op = kv.Op{Kind: kv.Delete, Key: key(leasePrefix)}
	case 6, 7:
		op.Key, op.If.Test = key(leasePrefix), kv.IfAbsent
		op.Value, op.TTL = append(op.Value, expiringSuffix...), time.Duration(1+random.IntN(2000))*time.Millisecond
	default:
		op.Key = key(plainPrefix)
	}
	return Write{Op: op, number: r.begun}
}

// Acknowledge records the answer to a write that took effect: its item, and the epoch that answered.
func (r *Record) Acknowledge(w Write, item kv.Item, epoch uint64) {
	if w.Op.Kind == kv.Delete {
		return // Its answer has no version.
	}
	if w.Op.Kind == kv.Put {
		item.Value = w.Op.Value
	}
	event := Event{Key: string(w.Op.Key), Value: string(item.Value), Version: int64(item.Version), Epoch: epoch}
	r.writes = append(r.writes, acknowledged{event, w.number, w.WaitRemote})
}
