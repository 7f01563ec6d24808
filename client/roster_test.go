package client

import (
	"testing"

	"pgregory.net/rapid"
)

func TestRosterFindsExactlyThePending(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var r roster
		pending := map[uint64]*request{}
		for _, stays := range rapid.SliceOfN(rapid.Bool(), 200, 1000).Draw(t, "stays") {
			req, before := new(request), r.last
			if r.add(req); req.serial <= before {
				t.Fatalf("serial %d came after %d", req.serial, before)
			}
			if stays {
				pending[req.serial] = req
			} else {
				r.remove(req)
			}
		}
		for serial := range 2 * r.last {
			if r.find(serial) != pending[serial] {
				t.Fatalf("serial %d: got %v, want %v", serial, r.find(serial), pending[serial])
			}
		}
	})
}
