package jobload

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// StockKey must hold enough for every Order.
const StockKey = "{mug}/stock"

// Order looks a Shop up, and orders a mug from its task on each of some nodes. It
// returns those that confirmed the order. Which node has which address is the word
// of the task that listens there.
func (j *Job) Order(ctx context.Context, nodes []string) (confirmed []string) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	found, _ := j.load.listener().Lookup(ctx, adminapi.LookupRequest{Name: j.Name}) // With no address, nothing is confirmed.
	var mu sync.Mutex
	var shoppers sync.WaitGroup
	for _, p := range j.Running() {
		if addr, listed := addrOf(p, found); listed && slices.Contains(nodes, p.Node) {
			shoppers.Go(func() {
				if order(ctx, addr) {
					mu.Lock()
					defer mu.Unlock()
					confirmed = append(confirmed, p.Node)
				}
			})
		}
	}
	shoppers.Wait()
	slices.Sort(confirmed)
	return slices.Compact(confirmed)
}

func addrOf(p jobhistory.Process, found adminapi.Lookup) (addr string, listed bool) {
	for _, e := range found.Endpoints {
		if strings.HasSuffix(e.Addr, ":"+p.Port) {
			return e.Addr, true
		}
	}
	return "", false
}

func order(ctx context.Context, addr string) (confirmed bool) {
	cart := strings.NewReader(`[{"item":"mug", "quantity":1}]`)
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+addr+"/orders/"+rand.Text(), cart)
	if err != nil {
		return false
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	var answer struct{ State string }
	return json.NewDecoder(resp.Body).Decode(&answer) == nil && answer.State == "confirmed"
}
