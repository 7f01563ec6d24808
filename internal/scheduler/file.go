package scheduler

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/agent"
	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/dispatch"
	"github.com/cellstone/cellstone/internal/fleet"
	"github.com/cellstone/cellstone/internal/kv"
)

var errLost = errors.New("the docket has another owner, or another home")

// A file is a docket's rows, as one owner has claimed them. Unlike an agent.Record
// it outlasts an unknown outcome, since every election in its range would
// otherwise have the docket read again.
type file struct {
	*dispatch.Docket
	home  fleet.Copy
	epoch fleet.Epoch // Of the span.

	nonce   uint64
	writes  uint64
	version kv.Version // Of the owner's row, which every write renews.
	lost    bool
}

func ownerKey(id dispatch.DocketID) []byte { return []byte(id.Tag() + "owner") }

func (f *file) owner() []byte { return codec.AppendWord(nil, f.nonce) }

// exec makes one attempt. An answer shows that the cell held the span's write lease.
func (f *file) exec(t *agent.Task, cmd kv.Command) (kv.Result, error) {
	cmd.Table = f.home.Table
	result := t.Exec(f.home.Cell, cmd, agent.Timeout)
	switch outcome := result.Code.Outcome(); {
	case outcome == kv.Refused || outcome == kv.Unknown:
		return result, fmt.Errorf("%v %s", result.Code, result.Detail)
	case result.Code != kv.OK || fleet.Epoch(result.Epoch) != f.epoch:
		f.lost = true
		return result, errLost
	}
	return result, nil
}

// claim fails every later write of the docket's last owner, and reads its rows.
func (f *file) claim(t *agent.Task, id dispatch.DocketID) (rows []kv.Item, err error) {
	result, err := f.exec(t, kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: ownerKey(id), Value: f.owner()}}})
	if err != nil {
		return nil, err
	}
	f.version = result.Items[0].Version
	for scan := (kv.Op{Kind: kv.Scan, Key: id.Prefix(), Limit: kv.MaxScanLimit}); ; scan.After = rows[len(rows)-1].Key {
		page, err := f.exec(t, kv.Command{Ops: []kv.Op{scan}})
		if rows = append(rows, page.Items...); err != nil || !page.More {
			return rows, err
		}
	}
}

// flush stores the docket's changes so far, however long that takes.
func (f *file) flush(t *agent.Task) error {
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

func (f *file) write(t *agent.Task, ops []kv.Op) error {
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

// confirm finds out whether the docket is still this owner's, and this cell's.
func (f *file) confirm(t *agent.Task) error {
	askedAt := t.Now()
	result, err := f.exec(t, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: ownerKey(f.ID)}}})
	if err == nil && !bytes.Equal(result.Items[0].Value, f.owner()) {
		f.lost, err = true, errLost
	}
	if err == nil {
		f.Confirm(askedAt)
	}
	return err
}

func (f *file) dirty() bool {
	last, saved := f.Changed()
	return last != saved
}

// stored waits until the changes so far are.
func (f *file) stored(t *agent.Task, timeout time.Duration) bool {
	last, _ := f.Changed()
	return t.Until(timeout, func() bool { _, saved := f.Changed(); return saved >= last || f.lost }) && !f.lost
}

// sealPatience rides out an election at either end of the stream.
const sealPatience = 4 * time.Second

// seal reports whether the changes so far would survive a failover. Followed says
// whether the span has a standby, or a copy that may become one.
func (f *file) seal(t *agent.Task, followed func() bool) bool {
	cmd := kv.Command{WaitRemote: true, Ops: []kv.Op{
		{Kind: kv.Check, Key: ownerKey(f.ID), If: kv.Condition{Test: kv.IfValue, Value: f.owner()}},
		{Kind: kv.Put, Key: []byte(f.ID.Tag() + "seal"), Value: f.owner()},
	}}
	giveUp := t.Now() + sealPatience
	if !f.stored(t, sealPatience) {
		return false
	}
	for ; t.Now() < giveUp && !f.lost; t.Sleep(retryAfter) {
		cmd.WaitRemote = followed() // A copy that is begun later is seeded with the changes.
		if _, err := f.exec(t, cmd); err == nil {
			return true
		}
	}
	return false
}
