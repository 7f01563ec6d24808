package actorhost

import (
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A field that is left out compiles, and a scheduler without Revocations starts tasks with tokens that are already revoked.
func TestASchedulerInAFleetIsGivenEveryFieldOfItsConfig(t *testing.T) {
	s := &Schedulers{}
	s.config = Config{
		Cell: "east-1", Region: "east", Rand: new(rand.Rand), Logger: slog.Default(),
		Jobs: &Jobs{
			Cell: struct{ scheduler.Cell }{}, Revocations: func(string) int { return 0 },
			Policy: func() job.Policy { return job.Policy{} }, IsValid: func(string) bool { return true },
		},
	}
	for field, value := range reflect.ValueOf(s.schedulerConfig(true)).Fields() {
		if value.IsZero() {
			t.Errorf("%s is not set", field.Name)
		}
	}
}
