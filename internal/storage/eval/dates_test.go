package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const day = 24 * time.Hour

// stepAheadAndBack sets the cell time a day ahead for one entry, which leaves the range's time a day ahead.
func (r *rig) stepAheadAndBack() {
	r.now.Wall = r.now.Wall.Add(day)
	r.run(command(put("{t}other", "v")))
	r.catchUp()
	r.now.Wall = r.now.Wall.Add(-day)
}

func putUntil(key string, until kv.Timestamp) kv.Op {
	op := put(key, "v")
	op.Until = until
	return op
}

// expectExpiry checks that a key is reported with a date, and is there until exactly then.
func (r *rig) expectExpiry(key string, want kv.Timestamp) {
	r.t.Helper()
	r.wait(want.Sub(r.now.Wall) - time.Microsecond)
	if results, _ := r.run(command(get(key))); !results[0].Items[0].Found || results[0].Items[0].Expires != want {
		r.t.Fatalf("just before its expiry at %d, %s is %+v", want, key, results[0].Items[0])
	}
	r.wait(time.Microsecond)
	if results, _ := r.run(command(get(key))); results[0].Items[0].Found {
		r.t.Fatalf("%s outlived its expiry", key)
	}
}

func TestExpiriesAreInTheCellTimeAfterClocksWereAhead(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.stepAheadAndBack()
	hour := func(n time.Duration) kv.Timestamp { return start.Add(n * time.Hour) }
	ifAbsent := put("{t}k1", "v")
	ifAbsent.If.Test = kv.IfAbsent
	results, _ := r.run(
		command(
			putUntil("{t}k1", hour(1)),
			put("{t}k2", "v"), kv.Op{Kind: kv.Expire, Key: []byte("{t}k2"), Until: hour(2)},
			kv.Op{Kind: kv.Add, Key: []byte("{t}k3"), By: 1, TTL: 3 * time.Hour},
			putUntil("{t}k4", hour(-1)),
		),
		command(kv.Op{Kind: kv.Scan, Key: []byte("{t}k"), Limit: 10}),
		command(ifAbsent),
	)
	if listed := results[1].Items; len(listed) != 3 || listed[0].Expires != hour(1) {
		t.Fatalf("a scan listed %+v", listed)
	}
	if failed := results[2]; failed.Code != kv.ConditionFailed || failed.Items[0].Expires != hour(1) {
		t.Fatalf("a failed condition reported %+v", failed)
	}
	r.expectExpiry("{t}k1", hour(1))
	r.expectExpiry("{t}k2", hour(2))
	r.expectExpiry("{t}k3", hour(3))
}

func TestBackupsAreInTheCellTimeAfterClocksWereAhead(t *testing.T) {
	source, target := newRig(t), newRig(t)
	defer source.close()
	defer target.close()
	source.stepAheadAndBack()
	source.run(command(kv.Op{Kind: kv.Put, Key: []byte("k"), Value: []byte("v"), TTL: time.Hour}, get("k")))
	cut := start.Add(day + time.Second)
	source.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: cut})
	source.wait(2 * time.Second)
	source.expect(eval.Early, eval.Step{Verb: eval.Read, Backup: 1, At: cut})
	source.catchUp()
	_, rows := source.step(eval.Step{Verb: eval.Read, Backup: 1, At: cut})
	for _, row := range rows {
		if string(row.Key) == "k" && row.Expires != start.Add(time.Hour) {
			t.Errorf("the backup has a key for %v, and not for an hour", row.Expires.Sub(start))
		}
	}

	target.stepAheadAndBack()
	target.step(eval.Step{Verb: eval.Load}, rows...)
	target.expectExpiry("k", start.Add(time.Hour))
}

func TestAStandbyGetsTrueExpiriesWhicheverWayItsHomesClocksWereWrong(t *testing.T) {
	for _, wasAhead := range []bool{true, false} {
		r := newHome(t, standbyCopy)
		if wasAhead {
			r.stepAheadAndBack()
		}
		r.batch(command(kv.Op{Kind: kv.Put, Key: []byte("k"), Value: []byte("v"), TTL: time.Hour}))
		trueTime := r.now.Wall
		if !wasAhead {
			r.now.Wall = r.now.Wall.Add(-day)
		}
		var entries []byte
		for _, page := range []*eval.PageRequest{nil, {}} {
			pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: 1 << 20, Page: page, Now: trueTime}
			_, deflated := control[eval.Pulled](r, eval.Control{Pull: &pull})
			inflated, err := eval.Inflate(deflated)
			r.must(err)
			entries = append(entries, inflated...)
		}
		copies := 0
		for reader := codec.NewReader(entries); reader.More(); {
			var effects eval.Effects
			r.must(effects.Parse(reader.Bytes()))
			for _, c := range effects.Changes {
				if string(c.Key) != "k" {
					continue
				}
				copies++
				if left := c.Row.Expires.Sub(trueTime); (left - time.Hour).Abs() > time.Second {
					t.Errorf("clocks were ahead: %v. A key with a ttl of an hour was sent with %v", wasAhead, left)
				}
			}
		}
		if copies != 2 {
			t.Errorf("the key was sent %d times, and not once in an entry and once in a page", copies)
		}
	}
}

func TestAStandbyWhoseClocksWereAheadExpiresNothingEarlyOncePromoted(t *testing.T) {
	r := newCopyRig(t)
	following := eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 1}
	r.assign(following)
	expires := start.Add(time.Hour)
	change := eval.Change{Key: []byte("k"), Row: eval.Row{Value: []byte("v"), Version: start, Expires: expires}}
	read := command(get("k"))
	change.Position = read.Position()
	shipment := eval.AppendShipment(nil, 1, start, &eval.Effects{Meta: eval.Meta{Clock: start}, Changes: []eval.Change{change}})

	r.now.Wall = r.now.Wall.Add(day)
	r.batch(eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 1, Stream: 1}}.Command(wholeCopy, shipment))
	r.now.Wall = r.now.Wall.Add(-day)

	promotion := eval.Assign{Bounds: wholeCopy, Role: eval.Role{Epoch: 2, Revision: 2, Mode: eval.Home}, Released: following}
	control[eval.Assigned](r, eval.Control{Assign: &promotion})
	r.expectExpiry("k", expires)
}

func TestABackupHasTrueExpiriesWhileItsCellsClocksAreBehind(t *testing.T) {
	r := newRig(t)
	defer r.close()
	r.run(command(kv.Op{Kind: kv.Put, Key: []byte("k"), Value: []byte("v"), TTL: time.Hour}))
	cut := start.Add(time.Second)
	r.expect(eval.Done, eval.Step{Verb: eval.Mark, Backup: 1, At: cut})
	r.wait(2 * time.Second)
	r.expect(eval.Early, eval.Step{Verb: eval.Read, Backup: 1, At: cut})
	r.catchUp()
	trueTime := r.now.Wall
	r.now.Wall = r.now.Wall.Add(-day)
	_, rows := r.step(eval.Step{Verb: eval.Read, Backup: 1, At: cut, Now: trueTime})
	if len(rows) != 1 || rows[0].Expires != start.Add(time.Hour) {
		t.Errorf("a key expires at %d, and the backup has %+v", start.Add(time.Hour), rows)
	}
}

// A planned move makes the old home the standby, with the rows that it has, and a failback makes it the home again.
func TestAFormerHomeWhoseClocksWereAheadKeepsTrueExpiries(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.stepAheadAndBack()
	r.batch(command(putUntil("{t}own", start.Add(time.Hour))))
	following := eval.Role{Epoch: 2, Revision: 2, Mode: eval.Following, Source: 1}
	r.assign(following)
	r.elect()

	read := command(get("{t}sent"))
	row := eval.Row{Value: []byte("v"), Version: start, Expires: start.Add(2 * time.Hour)}
	changes := []eval.Change{{Position: read.Position(), Key: []byte("{t}sent"), Row: row}}
	shipment := eval.AppendShipment(nil, 1, start, &eval.Effects{Meta: eval.Meta{Clock: start}, Changes: changes})
	r.batch(eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 2, Stream: 1}}.Command(wholeCopy, shipment))

	home := eval.Role{Epoch: 3, Revision: 3, Mode: eval.Home}
	control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: home, Released: following}})
	r.expectExpiry("{t}own", start.Add(time.Hour))
	r.expectExpiry("{t}sent", start.Add(2*time.Hour))
}

// The range seems to have a lead when it becomes the standby, but it is the cell time that is wrong.
func TestAFormerHomeWhoseClocksWereBehindKeepsTrueExpiries(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.batch(command(putUntil("{t}own", start.Add(time.Hour))))
	r.now.Wall = r.now.Wall.Add(-day)
	following := eval.Role{Epoch: 2, Revision: 2, Mode: eval.Following, Source: 1}
	r.assign(following)
	r.now.Wall = r.now.Wall.Add(day)
	r.batch(eval.Control{Apply: &eval.Apply{Bounds: wholeCopy, Epoch: 2, Stream: 1, Join: true}}.Command(wholeCopy, nil))
	r.stepAheadAndBack()

	home := eval.Role{Epoch: 3, Revision: 3, Mode: eval.Home}
	control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: home, Released: following}})
	r.expectExpiry("{t}own", start.Add(time.Hour))
}
