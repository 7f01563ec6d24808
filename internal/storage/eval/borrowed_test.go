package eval_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func (r copyRig) rows() (rows []eval.Keyed) {
	for row, err := range r.store.Within(wholeCopy, nil) {
		r.must(err)
		rows = append(rows, row)
	}
	return rows
}

func TestAFeedDoesNotHalveWhatARequestMayStore(t *testing.T) {
	release.Advance(release.Stage{Active: release.Protocol15})
	for _, keys := range []int{4, 100} {
		home, standby := newFeedRig(t), newCopyRig(t)
		standby.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 7})
		copied, number := kv.Timestamp(0), uint64(eval.Joined)
		ship := func() {
			for entry, err := range home.store.Backlog(wholeCopy, copied) {
				var effects eval.Effects
				home.must(err)
				home.must(effects.Parse(entry))
				copied, number = effects.Meta.Clock, number+1
				effects.KeepForFollower(wholeCopy)
				apply := eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 7}}
				standby.batch(apply.Command(wholeCopy, eval.AppendShipment(nil, number, copied, &effects)))
			}
			home.confirm(standbyCopy, copied)
		}
		var expire kv.Command
		var want []string
		for i := range keys {
			key, value := fmt.Sprint("{t}", i), noise(i, 4*kv.MaxValueSize/keys)
			home.write(key, value)
			ship()
			expire.Ops = append(expire.Ops, kv.Op{Kind: kv.Expire, Key: []byte(key), TTL: time.Hour})
			want = append(want, key+"="+value)
		}
		home.startNow()

		// The batch is nearly full already.
		filler := noise(keys, eval.BatchSize/2-1000)
		if results := home.batch(command(put("filler", filler)), expire); results[1].Code != kv.OK {
			t.Fatalf("with %d keys: %s", keys, results[1].Detail)
		}
		ship()
		for range 2 {
			if !reflect.DeepEqual(home.rows(), standby.rows()) {
				t.Errorf("with %d keys, the standby differs from its home", keys)
			}
			for i, op := range expire.Ops {
				if item := home.batch(command(get(string(op.Key))))[0].Items[0]; item.Expires == 0 || string(op.Key)+"="+string(item.Value) != want[i] {
					t.Fatalf("%s has lost its value or its ttl", op.Key)
				}
			}
			home.must(home.store.Flush()) // The rows were in the buffer, and are now in the tree.
		}
		if changes, err := home.changes(); err != nil || len(changes) != keys+1 || string(changes[keys].Value) != noise(keys-1, 4*kv.MaxValueSize/keys) {
			t.Errorf("the feed has %d changes, %v", len(changes), err)
		}
	}
}
