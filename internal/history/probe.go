package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
)

// Probe writes once to each of some new keys, through one caller, and insists
// until it succeeds. It returns the keys that were left when ctx ended.
func (r *Recorder) Probe(ctx context.Context, caller Caller, keys []string) (unwritten []string) {
	written := make([]bool, len(keys))
	var probing sync.WaitGroup
	for i, key := range keys {
		r.mu.Lock()
		call := r.newCall([]Op{{Kind: Put, Key: key, Value: fmt.Sprint("probe-", r.requests), IfAbsent: true}})
		r.mu.Unlock()
		call.ID = caller.Store.NewID()
		probing.Go(func() {
			dice := rand.New(rand.NewPCG(r.cfg.Seed, uint64(call.Request)))
			for again := true; again; {
				written[i] = r.send(caller, call, callTimeout).settled()
				again = !written[i] && ctx.Err() == nil && r.pause(dice, callTimeout/10)
			}
		})
	}
	probing.Wait()
	for i, key := range keys {
		if !written[i] {
			unwritten = append(unwritten, key)
		}
	}
	return unwritten
}
