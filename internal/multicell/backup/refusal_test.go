package backup

import (
	"context"
	"errors"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A scriptedFleet fails each call with the next of its errors.
type scriptedFleet []error

func (f *scriptedFleet) Call(context.Context, string, any, any) error {
	err := (*f)[0]
	*f = (*f)[1:]
	return err
}

func TestARestoreIsNotRefusedAfterAnAttemptThatMayHaveTakenEffect(t *testing.T) {
	expired := adminapi.Errorf(adminapi.Refused, wire.RejectToken, "the token has expired")
	for _, creates := range [][]adminapi.TableSpec{nil, {{Name: "orders"}}} {
		for _, failures := range []scriptedFleet{{expired}, {errors.New("the connection broke"), expired}} {
			inDoubt := len(failures) > 1
			r := Restore{Manifest: new(Manifest), Creates: creates, fleet: &failures}
			if err := r.Run(t.Context()); errors.Is(err, ErrInterrupted) != inDoubt {
				t.Errorf("an attempt was in doubt: %v, and the restore says: %v", inDoubt, err)
			}
		}
	}
}
