package adminserver

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// P15 says that status shows the lag as it grows. A round trip across a saturated link takes up to 2 s.
func TestStatusHearsTheDirectoryAcrossASaturatedLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			if roundTrip > time.Second && knownbug.Expect(t, knownbug.Bug{ID: "review-1243", Symptom: `did not hear the directory`}) {
				return
			}
			bubble.Test(t, func(t *testing.T) {
				m := healthyCensus().Map
				answer, _ := json.Marshal(map[string]any{"body": healthyCensus().Overview})
				d := New(Config{
					Name: "east-1", Map: func() *fleet.Map { return m },
					Do: func(ctx context.Context, _ string, _ kv.Command) kv.Result {
						select {
						case <-time.After(roundTrip):
							return kv.Result{Items: []kv.Item{{Value: answer}}}
						case <-ctx.Done():
							return kv.Result{Code: kv.Interrupted}
						}
					},
				})
				if o, directed := d.bestOverview(t.Context()); !directed {
					t.Errorf("status did not hear the directory, and has the streams %+v", o.Streams)
				}
			})
		})
	}
}
