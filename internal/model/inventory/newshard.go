package inventory

import "github.com/cellstone/cellstone/internal/model/kv"

// A new cell's shard gets its first rows before any layout has it. It is then durable from its first order on, and a caller
// whose layout is out of date can tell that it exists. See journal/bugs/9104-corners-that-earlier-fixes-left.md.

// FirstWrite returns the command that gives a shard those rows. Its condition fails if it has them. The shard must be unused.
func (l Layout) FirstWrite(shard Shard) kv.Command {
	ops := []kv.Op{put(shard.key(rowOpen), decimal(0))} // A missing row means the same.
	if l.Durable {
		ops = append(ops, put(shard.key(rowDurable), decimal(int64(l.Generation))))
	}
	for i := range ops {
		ops[i].If = hasVersion(0)
	}
	return kv.Command{Ops: ops, WaitRemote: l.Durable, OfInventory: true}
}

// CheckNoSuchCell is for a cell that the layout lacks. It returns nil only if the store has nothing of that cell's shards either.
func (inv *Inventory) CheckNoSuchCell(d Driver, cell string) error {
	c := inv.begin(d)
	return c.persist(func() error {
		result, err := c.exec(Carts, kv.Command{Ops: []kv.Op{get(Shard{Cell: cell}.key(rowOpen))}})
		if err == nil && result.Items[0].Found {
			return failf(Unavailable, "the nodes in reach have yet to hear that cell %s takes carts; try again", cell)
		}
		return err
	})
}
