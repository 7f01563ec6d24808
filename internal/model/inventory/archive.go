package inventory

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A finished cart moves to the archive in three writes:
//
//  1. Seal it, and wait for the shard's standby. No failover can then drop that version of it.
//  2. Copy it, unless the archive has a later version, and wait for the archive's standby.
//  3. Delete it, unless it has changed. The same transaction raises the shard's horizon to the date of its id, or of a later cart of the
//     same round. A shard takes no new cart with an id that old, so no retry can take stock again.
//
// The horizon rises only to the dates of real carts, so a wrong clock here cannot make the shard refuse ids for long.

const (
	// These keep a batch within one command, which carries each cart twice.
	maxBatchRows  = 100
	maxBatchBytes = kv.MaxCommandSize / 4

	// A round waits for two standbys and crosses regions, which takes most of a second. It must carry thousands of
	// carts to keep up with a busy shard.
	maxRoundCarts = 32_000
	maxRoundBytes = 16 << 20

	// These bound the time between two batches of a round.
	minBatchInterval, maxBatchInterval = 3 * time.Millisecond, 10 * time.Millisecond

	// A backup's moment is a version, and must not have a delete without its copy. So a delete checks that the shard's time has
	// reached the copy's version. It first waits until the caller's clock is clockAllowance past that, unless the archive is over
	// maxArchiveLead ahead. The cart then stays for a later pass.
	clockAllowance = 200 * time.Millisecond
	maxArchiveLead = 2 * kv.TimeTolerance
)

// batches splits rows into runs that each fit in one command.
func batches[Row any](rows []Row, size func(Row) int) (all [][]Row) {
	start, total := 0, 0
	for i, row := range rows {
		total += size(row)
		if i == len(rows)-1 || i-start+1 == maxBatchRows || total >= maxBatchBytes {
			all = append(all, rows[start:i+1])
			start, total = i+1, 0
		}
	}
	return all
}

// A finishedCart is one that is due for the archive.
type finishedCart struct {
	id      CartID
	row     kv.Item
	sealed  []byte // Its value once it is sealed.
	version kv.Version
}

// ArchiveCarts moves the finished carts whose ids are older than Layout.Keep out of a shard, until none is left or the deadline
// passes. After an error, call it again later. Any number of callers may run it at once.
func (inv *Inventory) ArchiveCarts(d Driver, shard Shard) error {
	c := inv.begin(d)
	now := c.Wall()
	cutoff := now.Add(-c.layout.Keep)
	var round []finishedCart
	for after, size := []byte(nil), 0; ; {
		// Most passes find few carts that are due, so the pages begin small.
		page, next, err := c.scan(Carts, shard.key(rowCart), after, min(maxBatchRows+len(round), kv.MaxScanLimit))
		if err != nil {
			return err
		}
		finished, reachedCutoff, err := finishedBy(cutoff, shard, page.Items)
		if err != nil {
			return err
		}
		for _, cart := range finished {
			round, size = append(round, cart), size+len(cart.sealed)
		}
		if after = next; next == nil || reachedCutoff {
			return c.archive(shard, round, now)
		}
		if len(round) >= maxRoundCarts || size >= maxRoundBytes {
			if err := c.archive(shard, round, now); err != nil {
				return err
			}
			round, size = nil, 0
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
		if record.State != Held {
			record.Sealed = true
			finished = append(finished, finishedCart{id, row, record.encode(), record.Version})
		}
	}
	return finished, false, nil
}

// archive moves one round of carts, which are due if the time is now. Each batch takes its steps without waiting for the others.
func (c call) archive(shard Shard, carts []finishedCart, now kv.Timestamp) error {
	all := batches(carts, func(cart finishedCart) int { return len(cart.sealed) })
	if len(all) == 0 {
		return nil
	}
	if err := mustHaveReached(c.execInShard(shard, kv.Command{Ops: shard.whileOpen(shard.hasReached(now))})); err != nil {
		return err
	}
	// Carts leave twice as fast as they came. That keeps up, and no shopper's cart waits behind a burst of batches.
	latest := carts[len(carts)-1].id.Born
	interval := min(max(latest.Sub(carts[0].id.Born)/time.Duration(2*len(all)), minBatchInterval), maxBatchInterval)
	return c.each(len(all), func(c call, i int) error {
		c.Wait(nil, time.Duration(i)*interval)
		horizon, err := c.seal(shard, all[i])
		if err != nil {
			return err
		}
		copied, err := c.copyToArchive(all[i])
		if err != nil {
			return err
		}
		if c.isFarAhead(copied) {
			return errArchiveAhead
		}
		c.Wait(nil, clockAllowance+max(copied.Sub(c.Wall()), 0))
		return c.removeCarts(shard, all[i], copied, horizon, int64(latest))
	})
}

var errArchiveAhead = failf(Unavailable, "the archive's clock is ahead of the shard's, so carts stay until their copies' versions have been reached")

func (c call) isFarAhead(copied kv.Version) bool { return copied.Sub(c.Wall()) > maxArchiveLead }

// seal returns the shard's horizon.
func (c call) seal(shard Shard, carts []finishedCart) (horizon int64, _ error) {
	ops := shard.whileOpen(get(shard.key(rowHorizon)))
	for i, cart := range carts {
		op := kv.Op{Kind: kv.Check, Key: cart.row.Key, If: unchanged(cart.row)}
		// Whoever sealed a cart before may not have heard from the standby. One write is enough to wait for all earlier ones.
		if i == 0 || !bytes.Equal(cart.row.Value, cart.sealed) {
			op.Kind, op.Value = kv.Put, cart.sealed
		}
		ops = append(ops, op)
	}
	sealed, err := c.execInShard(shard, c.protected(ops...))
	if err := mustHold(sealed, err); err != nil {
		return 0, err
	}
	return numberIn(sealed.Items[1])
}

// copyToArchive sends one command for each of the archive's tags, unless the archive has some of the carts already.
// It returns a version from which on the archive has them all.
func (c call) copyToArchive(carts []finishedCart) (kv.Version, error) {
	var groups [][]finishedCart
	var lastTag []byte
	for _, cart := range carts {
		if tag := keyspace.Tag(archiveKey(cart.id)); !bytes.Equal(tag, lastTag) {
			groups, lastTag = append(groups, nil), tag
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], cart)
	}
	latest := make([]kv.Version, len(groups))
	err := c.each(len(groups), func(c call, i int) error {
		var ops []kv.Op
		for _, cart := range groups[i] {
			ops = append(ops, cart.copyOver(kv.Item{}))
		}
		result, err := c.exec(Archive, c.protected(ops...))
		if err != nil {
			return err
		} else if result.Code == kv.OK {
			latest[i] = result.Items[0].Version
			return nil
		}
		again := make([]kv.Version, len(groups[i]))
		err = c.each(len(again), func(c call, j int) (err error) {
			again[j], err = c.copyAgain(groups[i][j])
			return err
		})
		latest[i] = slices.Max(again)
		return err
	})
	return slices.Max(latest), err
}

func (cart finishedCart) copyOver(archived kv.Item) kv.Op {
	return kv.Op{Kind: kv.Put, Key: archiveKey(cart.id), If: unchanged(archived), Value: cart.sealed}
}

// copyAgain writes a cart even if the archive has the same version, since its standby may not. It returns the version from
// which on the archive has the cart. To write a copy that is still ahead would move that on with each pass.
func (c call) copyAgain(cart finishedCart) (kv.Version, error) {
	result, err := c.exec(Archive, kv.Command{Ops: []kv.Op{get(archiveKey(cart.id))}})
	if err != nil {
		return 0, err
	}
	archived, err := decodeCart(result.Items[0])
	if err != nil || archived.Version > cart.version {
		return archived.row.Version, err
	}
	if c.isFarAhead(archived.row.Version) {
		return 0, errArchiveAhead
	}
	result, err = c.exec(Archive, c.protected(cart.copyOver(archived.row)))
	if err := mustHold(result, err); err != nil {
		return 0, err
	}
	if bytes.Equal(archived.row.Value, cart.sealed) {
		return archived.row.Version, nil
	}
	return result.Items[0].Version, nil
}

// removeCarts deletes those of some carts that are still as they were sealed. In the same transaction it raises the horizon,
// which it is given a guess of, to at least a date.
func (c call) removeCarts(shard Shard, carts []finishedCart, copied kv.Version, horizon, date int64) error {
	const afterCopy, firstCart = 1, 3
	reached := kv.Op{Kind: kv.Check, Key: shard.key(rowHorizon), If: kv.Condition{Test: kv.IfReached, Version: copied}}
	for carts = slices.Clone(carts); len(carts) > 0; {
		ops := shard.whileOpen(reached, raise(shard.key(rowHorizon), horizon, max(horizon, date)))
		for _, cart := range carts {
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: cart.row.Key, If: kv.Condition{Test: kv.IfValue, Value: cart.sealed}})
		}
		result, err := c.execInShard(shard, kv.Command{Ops: ops})
		if err != nil || result.Code == kv.OK {
			return err
		}
		if result.FailedOp == afterCopy {
			return errArchiveAhead
		} else if changed := result.FailedOp - firstCart; changed >= 0 {
			carts = slices.Delete(carts, changed, changed+1)
		} else if horizon, err = numberIn(result.Items[0]); err != nil {
			return err
		}
	}
	return nil
}
