package eval_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A watermark is shown to readers as a version, so a pull must not close a range
// past the version of a write that it does not carry.
func TestAPullClosesBelowTheVersionsThatItLeaves(t *testing.T) {
	r, whole := newRig(t), keyspace.Whole(table)
	defer r.close()
	assign := eval.Assign{Bounds: whole, Role: eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}, Followers: [2]keyspace.TableID{fleet.FirstCopy}}
	r.run(eval.Control{Assign: &assign}.Command(whole, nil))
	r.catchUp()
	pull := eval.Control{Pull: &eval.Pull{Bounds: whole, Epoch: 1, Follower: fleet.FirstCopy, Limit: 1, Close: true, AtLeast: start.Add(time.Minute)}}
	check := func(answer, left kv.Result) {
		t.Helper()
		var pulled eval.Pulled
		_, err := eval.ParseAnswer(answer, &pulled)
		if r.must(err); !pulled.Ready || pulled.To >= left.Items[0].Version {
			t.Errorf("%+v leaves version %d", pulled, left.Items[0].Version)
		}
	}

	shared, _ := r.run(command(put("a", "1")), pull.Command(whole, nil))
	check(shared[1], shared[0])

	later, _ := r.run(command(put("b", "1")), command(put("c", "1")))
	if version := later[0].Items[0].Version; version <= pull.Pull.AtLeast {
		t.Errorf("the pull did not raise the clock: %d", version)
	}
	r.catchUp()
	limited, _ := r.run(pull.Command(whole, nil))
	check(limited[0], later[0])
}

// Both halves of a split keep the entries from before it. If both sent them whole, every split would put the backlog on
// the link once more.
func TestAfterASplitARangeSendsOnlyItsOwnRows(t *testing.T) {
	r := newHome(t, standbyCopy)
	left, right := "a", "b"
	if keyspace.PositionOf([]byte(left)) > keyspace.PositionOf([]byte(right)) {
		left, right = right, left
	}
	r.batch(command(put(right, "right")), command(put(left, "left")))
	r.write(right, "right")

	r.state.Range.Bounds.Last = keyspace.PositionOf([]byte(left))
	r.elect()
	answer, values := r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	if !slices.Equal(values, []string{"left"}) || answer.To < answer.Last {
		t.Errorf("the left half sent %q, with %+v", values, answer)
	}
}

// The last of a full list must match nothing that a standby has seen, because it stands for later leaders too.
func TestAHomeTellsOfEachLeadersFirstWriteUntilItHasBeenCopied(t *testing.T) {
	r := newHome(t, standbyCopy)
	var want []kv.Version
	for range eval.MaxFirstWrites + 2 {
		r.elect()
		want = append(want, r.write("k", "first").Items[0].Version)
		r.write("k", "second")
	}
	want = want[:eval.MaxFirstWrites]
	want[eval.MaxFirstWrites-1]--
	answer, _ := r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	if !slices.Equal(answer.FirstWrites, want) {
		t.Errorf("it tells of %v, not %v", answer.FirstWrites, want)
	}

	copied := eval.Pull{Follower: standbyCopy, After: answer.To, Copied: answer.To}
	r.pull(copied)
	if answer, _ := r.pull(copied); len(answer.FirstWrites) != 0 {
		t.Errorf("it still tells of %v", answer.FirstWrites)
	}
}
