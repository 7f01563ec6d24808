package redis_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestWhatWaitedBehindAnUnknownCartCommandIsRefused(t *testing.T) {
	var attempts atomic.Int32
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) kv.Result {
		if attempts.Load() == 0 && !cmd.Writes() { // The client reads before its first hold.
			return kv.Result{Items: make([]kv.Item, len(cmd.Ops))}
		} else if attempts.Add(1) == 1 {
			return kv.Result{Code: kv.Interrupted}
		}
		return kv.Result{Code: kv.BadRequest} // The client gives up at once, with the first attempt in doubt.
	}))
	c := r.connect(t)
	cart := inventory.CartID{Cell: "east-1", Born: kv.TimestampOf(time.Now())}.String()
	replies := c.pipeline("CELLSTONE.HOLD "+cart+" 600 mug 1", "CELLSTONE.CANCEL "+cart)
	if !strings.HasPrefix(replies[0], "-UNKNOWN") || !strings.HasPrefix(replies[1], "-REFUSED") || attempts.Load() != 2 {
		t.Fatalf("got %q, after %d attempts", replies, attempts.Load())
	}
	if c.do("CELLSTONE.CANCEL " + cart); attempts.Load() == 2 {
		t.Error("a command was refused unsent, though its client had heard of the doubt")
	}
}
