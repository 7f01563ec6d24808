package scheduler

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var errLost = errors.New("the shard has another owner, or another home")

// A file is a shard's rows, as one owner has claimed them. Unlike an actor.Record
// it outlasts an unknown outcome, since every election in its range would
// otherwise have the shard read again.
type file struct {
	*engine.Shard
	home  fleet.Copy
	epoch fleet.Epoch // Of the span.

	reopenings uint32 // Of the range, as of the claim. If it reopens again, it may have gone back, and the file is lost.

	opened  time.Duration
	nonce   uint64
	writes  uint64
	version kv.Version // Of the owner's row, which every write renews.
	lost    bool

	disksExhausted bool // As of the last confirm. See checkSpace.

	inquiry *inquiry // Nil unless the shard was waiting when it was opened.

	pendingSeals map[string]*seal // By job or handoff. See sealFor.

	// overdueSeals counts the handoffs' waits that were given up since the standby last kept up. It outlasts a carrier, which
	// ends when a recall leaves nothing owed. See firstPostPatience.
	overdueSeals int
}

func ownerKey(id engine.ShardID) []byte { return []byte(id.Tag() + "owner") }

func (f *file) owner() []byte { return codec.AppendWord(nil, f.nonce) }

// exec makes one attempt. An answer shows that the cell held the span's write lease.
func (f *file) exec(t *actor.Task, cmd kv.Command) (kv.Result, error) {
	cmd.Table = f.home.Table
	result := t.Exec(f.home.Cell, cmd, actor.Timeout)
	switch outcome := result.Code.Outcome(); {
	case outcome == kv.Refused || outcome == kv.Unknown:
		return result, fmt.Errorf("%v %s", result.Code, result.Detail)
	case result.Code != kv.OK || fleet.Epoch(result.Epoch) != f.epoch || f.version != 0 && result.Reopenings != f.reopenings:
		f.lost = true
		return result, errLost
	}
	return result, nil
}

// claim fails every later write of the shard's last owner, and reads its rows.
func (f *file) claim(t *actor.Task, id engine.ShardID) (rows []kv.Item, err error) {
	result, err := f.exec(t, kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: ownerKey(id), Value: f.owner()}}})
	if err != nil {
		return nil, err
	}
	f.version, f.reopenings = result.Items[0].Version, result.Reopenings
	for scan := (kv.Op{Kind: kv.Scan, Key: id.Prefix(), Limit: kv.MaxScanLimit}); ; {
		page, err := f.exec(t, kv.Command{Ops: []kv.Op{scan}})
		for _, item := range page.Items {
			scan.After = item.Key
			if item.Found { // Otherwise it is only the place to go on from, among many deleted rows.
				rows = append(rows, item)
			}
		}
		if err != nil || !page.More {
			return rows, err
		}
	}
}

// flush stores the shard's changes so far, however long that takes.
func (f *file) flush(t *actor.Task) error {
	writes, through := f.Changes()
	for len(writes) > 0 {
		n, size := 0, 0
		for ; n < min(len(writes), kv.MaxOps-1) && size < kv.MaxCommandSize-kv.MaxValueSize-kv.MaxKeySize; n++ {
			size += len(writes[n].Key) + len(writes[n].Value)
		}
		if err := f.write(t, writes[:n]); err != nil {
			return err
		}
		writes = writes[n:]
	}
	f.Saved(through)
	return nil
}

func (f *file) write(t *actor.Task, ops []kv.Op) error {
	f.writes++
	guard := kv.Op{Kind: kv.Put, Key: ownerKey(f.ID), Value: f.owner(), If: kv.Condition{Test: kv.IfVersion, Version: f.version}}
	cmd := kv.Command{ID: kv.RequestID{Session: f.nonce, Seq: f.writes}, Ops: append([]kv.Op{guard}, ops...)}
	for askedAt := t.Now(); !f.lost; t.Sleep(retryAfter) {
		if result, err := f.exec(t, cmd); err == nil {
			f.version = result.Items[0].Version
			f.Confirm(askedAt)
			return nil
		}
	}
	return errLost
}

// confirm finds out whether the shard is still this owner's, and this cell's.
func (f *file) confirm(t *actor.Task) error {
	askedAt := t.Now()
	result, err := f.exec(t, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: ownerKey(f.ID)}}})
	if err == nil && !bytes.Equal(result.Items[0].Value, f.owner()) {
		f.lost, err = true, errLost
	}
	if err == nil {
		f.Confirm(askedAt)
		f.disksExhausted = result.DisksExhausted
	}
	return err
}

// checkSpace refuses new work while the shard's range lives on its nodes' reserve. The range itself refuses no write, so
// that tasks keep their leases. A node that used up its reserve would stop all its ranges. See journal/bugs/1202.
func (f *file) checkSpace() error {
	if !f.disksExhausted {
		return nil
	}
	return adminapi.Errorf(adminapi.Refused, kv.DiskFull.String(), "the disks of %s are nearly full; nothing was changed", f.home.Cell).
		Advise("Free some space, and run the command again. `cellstone status` names the nodes.")
}

func (f *file) dirty() bool {
	last, saved := f.Changed()
	return last != saved
}

// stored waits until the changes so far are.
func (f *file) stored(t *actor.Task, timeout time.Duration) bool {
	return f.storedThrough(t, f.lastChange(), timeout)
}

// storedThrough waits until the changes up to one are stored.
func (f *file) storedThrough(t *actor.Task, last engine.Change, timeout time.Duration) bool {
	return t.Until(timeout, func() bool { _, saved := f.Changed(); return saved >= last || f.lost }) && !f.lost
}
