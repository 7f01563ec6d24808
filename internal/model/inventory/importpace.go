package inventory

import (
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// An import's writes share each node's loop and disk with carts, which wait longer in step with the import's rate. So it is
// quick only while nothing is sold. See journal/7011-an-import-beside-checkout.md.
const (
	idleImportRate    = 30_000 // Items a second.
	sellingImportRate = 2_000

	// An import looks for sales this often. A cart's id may be made well before the cart.
	salesCheckEvery = time.Second
	recentSale      = time.Minute
)

// An importPace spaces the writes of one import.
type importPace struct {
	mu        sync.Mutex
	rate      time.Duration
	lastTurn  time.Duration
	checkedAt time.Duration
}

func (c call) newImportPace() *importPace {
	return &importPace{rate: c.importRate(), checkedAt: c.Now()}
}

// awaitTurn returns when the next write may begin.
func (p *importPace) awaitTurn(c call) {
	const longestBurst = 5 * time.Millisecond
	p.mu.Lock()
	if c.Now()-p.checkedAt >= salesCheckEvery {
		p.checkedAt = c.Now()
		p.mu.Unlock()
		rate := c.importRate()
		p.mu.Lock()
		p.rate = rate
	}
	p.lastTurn = max(p.lastTurn, c.Now()-longestBurst) + time.Second/p.rate
	early := p.lastTurn - c.Now()
	p.mu.Unlock()
	if early > 0 {
		c.Wait(nil, early)
	}
}

// importRate looks for a recent cart in the first shard of each cell. One that does not answer may be busy.
func (c call) importRate() time.Duration {
	c.timeout = farReadTimeout
	recent := CartID{Born: c.Wall().Add(-recentSale)}
	var selling atomic.Bool
	c.each(len(c.layout.Cells), func(c call, i int) error {
		shard := Shard{Cell: c.layout.Cells[i]}
		if page, _, err := c.scan(Carts, shard.key(rowCart), shard.cartKey(recent), 1); err != nil || len(page.Items) > 0 {
			selling.Store(true)
		}
		return nil
	})
	if selling.Load() {
		n, _ := strconv.Atoi(os.Getenv("IMPORT_RATE"))
		return time.Duration(n)
	}
	return idleImportRate
}
