package inventory

import "github.com/cellstone/cellstone/internal/model/kv"

// A finished cart moves to the archive in three writes:
//
//  1. Seal it, and wait for the shard's standby. It can then never change, even by a failover, so every copy is the same.
//  2. Copy it, and wait for the archive's standby.
//  3. Delete it, and in the same transaction raise the shard's horizon to the date of its id. A shard takes no new cart with an
//     id that old, so no retry can take stock again.
//
// The horizon rises only to the dates of real carts, so a wrong clock here cannot make the shard refuse ids for long.

const (
	// These keep a batch within one command, which carries each cart twice.
	maxBatchRows  = 100
	maxBatchBytes = kv.MaxCommandSize / 4
)

// batches splits rows into runs that each fit in one command.
func batches[Row any](rows []Row, size func(Row) int) (all [][]Row) {
	start, bytes := 0, 0
	for i, row := range rows {
		bytes += size(row)
		if i == len(rows)-1 || i-start+1 == maxBatchRows || bytes >= maxBatchBytes {
			all = append(all, rows[start:i+1])
			start, bytes = i+1, 0
		}
	}
	return all
}

// A finishedCart is one that is due for the archive.
type finishedCart struct {
	id     CartID
	row    kv.Item
	sealed []byte // Its value once it is sealed.
}

// ArchiveCarts moves the carts that finished more than Layout.Keep ago out of a shard, until none is left or the deadline
// passes. After an error, call it again later. Any number of callers may run it at once.
func (inv *Inventory) ArchiveCarts(d Driver, shard Shard) error {
	c := inv.begin(d)
	cutoff := c.Wall().Add(-c.layout.Keep)
	for after := []byte(nil); ; {
		page, next, err := c.scan(Carts, shard.key(rowCart), after, maxBatchRows)
		if err != nil {
			return err
		}
		finished, reachedCutoff, err := finishedBy(cutoff, shard, page.Items)
		if err != nil {
			return err
		}
		for _, batch := range batches(finished, func(cart finishedCart) int { return len(cart.sealed) }) {
			if err := c.archive(shard, batch); err != nil {
				return err
			}
		}
		if after = next; next == nil || reachedCutoff {
			return nil
		}
	}
}

// finishedBy picks from a page of carts, which are in the order of their ids' dates.
func finishedBy(cutoff kv.Timestamp, shard Shard, rows []kv.Item) (finished []finishedCart, reachedCutoff bool, err error) {
	for _, row := range rows {
		id, err := shard.cartAt(row.Key)
		if err != nil || id.Born > cutoff {
			return finished, true, err
		}
		record, err := DecodeRecord(row.Value)
		if err != nil {
			return nil, false, err
		}
		if record.Sealed || record.State != Held && row.Version <= cutoff {
			record.Sealed = true
			finished = append(finished, finishedCart{id, row, record.encode()})
		}
	}
	return finished, false, nil
}

func (c call) archive(shard Shard, carts []finishedCart) error {
	// A cart that is sealed already is written again, since whoever sealed it may not have heard from the standby.
	seal := shard.whileOpen(get(shard.key(rowHorizon)))
	for _, cart := range carts {
		seal = append(seal, kv.Op{Kind: kv.Put, Key: cart.row.Key, If: unchanged(cart.row), Value: cart.sealed})
	}
	sealed, err := c.execInShard(shard, c.protected(seal...))
	if err := mustHold(sealed, err); err != nil {
		return err
	}
	horizon, err := numberIn(sealed.Items[1])
	if err != nil {
		return err
	}

	err = c.each(len(carts), func(c call, i int) error {
		_, err := c.exec(Archive, c.protected(kv.Op{Kind: kv.Put, Key: archiveKey(carts[i].id), Value: carts[i].sealed}))
		return err
	})
	if err != nil {
		return err
	}

	latest := int64(carts[len(carts)-1].id.Born)
	remove := shard.whileOpen(raise(shard.key(rowHorizon), horizon, max(horizon, latest)))
	for _, cart := range carts {
		remove = append(remove, kv.Op{Kind: kv.Delete, Key: cart.row.Key})
	}
	return mustHold(c.execInShard(shard, kv.Command{Ops: remove}))
}
