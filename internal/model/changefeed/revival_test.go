package changefeed_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// revive has a range go back, take some writes that a consumer reads, and then get its later disks again. With inFleet, each of
// those begins an epoch. It returns what the consumer is then told.
func revive(t *testing.T, inFleet bool, writes int) error {
	s, c := followOneRange(false)
	putBack := func(rows map[rowKey]kv.Item) {
		s.rows, s.ranges[0].logs = rows, nil
		for i := 0; inFleet && i < len(s.eighths); i++ {
			s.eighths[i].epoch++
			s.eighths[i].lossEpoch = s.eighths[i].epoch
		}
	}
	write := func(n int) {
		for range n {
			s.write()
		}
	}
	earlier := maps.Clone(s.rows)
	write(10)
	later := maps.Clone(s.rows)
	putBack(earlier)
	write(writes)
	if err := s.catchUp(c); err != nil {
		t.Fatal(err)
	}
	putBack(later)
	_, err := s.advance(c.cursor[0])
	return err
}

func TestACursorEndsIfWritesComeBackThatItHasPassed(t *testing.T) {
	for _, c := range []struct {
		inFleet bool
		writes  int
	}{{false, 1}, {false, 30}, {true, 1}} {
		if err := revive(t, c.inFleet, c.writes); !errors.Is(err, changefeed.ErrTooOld) {
			t.Errorf("%+v: the consumer went on, with the error %v", c, err)
		}
	}
}

func TestACursorEndsIfAFailoverBringsBackFewerWritesThanItDrops(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "oper-84", Symptom: `the consumer went on`}) {
		return
	}
	if err := revive(t, true, 30); !errors.Is(err, changefeed.ErrTooOld) {
		t.Errorf("the consumer went on, with the error %v", err)
	}
}
