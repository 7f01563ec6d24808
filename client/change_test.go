package client_test

import (
	"reflect"
	"testing"

	"github.com/cellstone/cellstone/client"
)

func TestANoticeJoinsABatchInPlaceOfTheChangesThatItCovers(t *testing.T) {
	kept := client.Change{Key: "kept", Position: 5, Epoch: 1, Version: 10}
	dropped := client.Change{Key: "dropped", Position: 5, Epoch: 1, Version: 11}
	elsewhere := client.Change{Key: "elsewhere", Position: 50, Epoch: 1, Version: 12}
	later := client.Change{Key: "later", Position: 5, Epoch: 2, Version: 13}
	notices := []client.DroppedChanges{{Last: 9, AfterEpoch: 1, AfterVersion: 10}}

	batch := client.ChangeBatch{Changes: []client.Change{kept, dropped, elsewhere}}
	batch.Append(client.ChangeBatch{Dropped: notices, Changes: []client.Change{later}, CaughtUp: true})
	if want := (client.ChangeBatch{Dropped: notices, Changes: []client.Change{kept, elsewhere, later}, CaughtUp: true}); !reflect.DeepEqual(batch, want) {
		t.Errorf("got %+v, want %+v", batch, want)
	}
}
