package engine

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// The batch nodes of a large cell all come back with empty disks. The scheduler must still be able to store its record.
func TestTheAgesOfManyForgottenLeasesFitInOneValue(t *testing.T) {
	board, random := New("east-1", "east", nil, 0), rand.New(rand.NewPCG(1, 2))
	for index := range job.MaxCount {
		id := leaseID{job.TaskID{Job: strings.Repeat("j", 60), Index: index}, job.LeaseEpoch(1<<40 + index)}
		board.abandoned[id.String()] = -time.Duration(random.Int64N(int64(job.LeaseWait)))
	}
	text, _ := json.Marshal(board.Abandoned())
	if size := len(snappy.Encode(nil, text)); size > kv.MaxValueSize/2 {
		t.Errorf("the ages take %d bytes of the %d that the whole record may have", size, kv.MaxValueSize)
	}
}
