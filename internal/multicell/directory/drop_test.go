package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestALateDropLeavesALaterTableAlone(t *testing.T) {
	for _, spans := range []string{adminapi.SpansOwn, adminapi.SpansShared} {
		w := settledWorld(t, 1)
		create := func() DropRequest {
			w.mustCreate(adminapi.TableSpec{Name: "orders", Spans: spans})
			w.mustSettle(time.Minute)
			req, err := perform[DropRequest](w, MethodPrepareDrop, "orders")
			if err != nil {
				t.Fatal(err)
			}
			return req
		}
		mustRefuse := func(late DropRequest, since string) {
			_, err := perform[adminapi.Progress](w, MethodDropTable, late)
			if _, exists := w.stored.StoredIn("orders"); !exists || codeOf(err) != "overruled" {
				t.Fatalf("with %s spans, a drop from before %s gave %v", spans, since, err)
			}
		}
		first := create()
		w.mustAsk(MethodDropTable, first)
		w.run(5 * time.Second)
		second := create()
		mustRefuse(first, "the table was created")
		if _, err := perform[fleet.Restores](w, MethodBeginRestore, fleet.Restores{Backup: "monday"}); err != nil {
			t.Fatal(err)
		}
		mustRefuse(second, "a restore began")
	}
}
