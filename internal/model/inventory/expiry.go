package inventory

import (
	"bytes"
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// expiryPage is how many holds are expired in parallel.
const expiryPage = 128

// ExpireHolds frees the units of a shard's holds that are past their time, until none is left or the deadline passes.
// Call it about once a second. Any number of callers may do so at once.
func (inv *Inventory) ExpireHolds(d Driver, shard Shard) error {
	c := inv.begin(d)
	now := c.Wall()
	firstNotDue := shard.dueKey(CartID{}, now+1)
	expire := change{apply: func(old Record) (Record, error) {
		if old.State != Held || old.Expires > now {
			return old, nil // It has been placed, canceled or renewed since the scan.
		}
		return Record{State: Expired, Lines: old.Lines, Expires: old.Expires}, nil
	}}
	for after := []byte(nil); ; {
		page, next, err := c.scan(Carts, shard.key(rowDue), after, expiryPage)
		if err != nil {
			return err
		}
		found := len(page.Items)
		due := slices.DeleteFunc(page.Items, func(row kv.Item) bool { return bytes.Compare(row.Key, firstNotDue) >= 0 })
		err = c.each(len(due), func(c call, i int) error {
			id, err := shard.cartAt(due[i].Key)
			if err == nil {
				_, err = c.update(id, expire)
			}
			return err
		})
		if after = next; err != nil || next == nil || len(due) < found {
			return err
		}
	}
}
