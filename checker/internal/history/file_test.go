package history

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestARecordKeepsALagOfZeroApartFromAnUnknownOne(t *testing.T) {
	dir := t.TempDir()
	status := Status{Streams: []Stream{{Lag: new(int64)}, {}}}
	if err := errors.Join(Save(filepath.Join(dir, FileName), History{Name: "test"}), AddStatus(dir, status)); err != nil {
		t.Fatal(err)
	}
	h, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if streams := h.Statuses[0].Streams; streams[0].Lag == nil || streams[1].Lag != nil {
		t.Errorf("the lags are %v and %v", streams[0].Lag, streams[1].Lag)
	}
}
