package multiraft_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestANodeWithADamagedLogTakesNoVouch(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		m := mapWithOrders(2)
		n := newLoneNode(t, m)
		n.run(n.host.Trust) // It raises the term, so the log has a second batch.
		n.stop()
		if damaged {
			data, err := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("log/0000000001.log")
			n.Halt(err)
			data[5] ^= 1
		}
		n.start(m)
		n.confirm(m)
		n.run(func() {
			if n.host.VouchForDisk() == damaged {
				t.Errorf("whether the log is damaged, and whether the vouch was taken, are both %v", damaged)
			}
		})
	}
}
