package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// stall lets time pass while the disk syncs nothing.
func (r *rig) stall(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += 10 * time.Millisecond {
		for _, rep := range r.replicas {
			rep.Work()
		}
	}
}

func TestAWriteWaitsForASlowCommitForAsLongAsItsCallerDoes(t *testing.T) {
	for _, test := range []struct {
		timeout, commit time.Duration
		want            string
	}{
		{20 * time.Second, 10 * time.Second, "ok 1"},
		{5 * time.Second, 10 * time.Second, "interrupted"},
		{0, 3 * time.Second, "interrupted"},
		{1<<63 - 1, 50 * time.Second, "ok 1"},
		{1<<63 - 1, 70 * time.Second, "interrupted"},
	} {
		t.Run(fmt.Sprint(test.timeout, "/", test.commit), func(t *testing.T) {
			r, answers := newRig(t), new(transcript)
			cmd := kv.Command{Table: 2, Timeout: test.timeout, Ops: []kv.Op{{Kind: kv.Add, Key: []byte("n"), By: 1}}}
			r.start(2, 1).Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers})
			r.stall(test.commit)
			r.settle()
			if !slices.Equal(*answers, []string{test.want}) || r.env.Requests.Used() != 0 {
				t.Errorf("got %q with %d bytes still held, want %q with none", *answers, r.env.Requests.Used(), test.want)
			}
		})
	}
}

func TestAStoppedReplicaEndsTheWritesThatWaitForASlowCommit(t *testing.T) {
	r, answers := newRig(t), new(transcript)
	leader := r.start(2, 1)
	cmd := kv.Command{Table: 2, Timeout: time.Minute, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("k"), Value: make([]byte, 1<<20)}}}
	leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers})
	r.stall(3 * time.Second)
	if used := r.env.Requests.Used(); len(*answers) > 0 || used > 1<<10 {
		t.Fatalf("got %q with %d bytes held, want a write that waits without its value", *answers, used)
	}
	leader.Stop()
	if !slices.Equal(*answers, []string{"interrupted"}) || r.env.Requests.Used() != 0 {
		t.Errorf("got %q with %d bytes still held", *answers, r.env.Requests.Used())
	}
}
