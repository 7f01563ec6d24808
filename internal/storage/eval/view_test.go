package eval_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

type rowCounter struct {
	eval.Reader
	reads int
}

func (c *rowCounter) Row(table keyspace.TableID, p keyspace.Position, key []byte) (eval.Row, bool, error) {
	c.reads++
	return c.Reader.Row(table, p, key)
}

func TestABatchReadsAHotKeyOnceAndStillSeesItsWrites(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.run(command(put("hot", "old")))
	r.catchUp()
	counter := &rowCounter{Reader: r.store}
	r.leader = eval.New(counter, r.state.Range.Bounds, r.state.Meta, eval.Limits{RetryWindow: retryWindow}, r.now)
	get := command(kv.Op{Kind: kv.Get, Key: []byte("hot")})
	results, _ := r.run(get, get, get, command(put("hot", "new")), get)
	if counter.reads != 1 {
		t.Errorf("the batch read the store %d times", counter.reads)
	}
	r.catchUp()
	later, _ := r.run(get)
	if got := string(results[2].Items[0].Value) + " " + string(results[4].Items[0].Value) + " " + string(later[0].Items[0].Value); got != "old new new" {
		t.Errorf("the reads gave %s", got)
	}
}
