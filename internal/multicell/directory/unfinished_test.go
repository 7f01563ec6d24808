package directory

import (
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func codeOf(err error) string {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		return failure.Code
	}
	return ""
}

func gatedWorld(t *testing.T) *world {
	w := settledWorld(t, 1)
	w.gated = true
	w.elect()
	w.run(10 * time.Second)
	return w
}

func TestUnfinishedFeaturesAreRefused(t *testing.T) {
	w := gatedWorld(t)
	before := w.stored.Digest()
	for _, c := range []struct {
		method  string
		request any
	}{
		{MethodPolicy, PolicyRequest{By: "operator"}},
	} {
		if _, err := perform[struct{}](w, c.method, c.request); codeOf(err) != adminapi.CodeUnfinished {
			t.Errorf("%s %+v: %v", c.method, c.request, err)
		}
	}
	if w.stored.Digest() != before || w.current.record.Value.Order != nil {
		t.Error("a refusal has changed the ledger")
	}
}
