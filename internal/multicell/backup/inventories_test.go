package backup

import (
	"reflect"
	"testing"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The row holds a revision of the old fleet, which no keeper here could overrule if it were higher than any of this one's.
func TestARestoreLeavesOutAShardsRowOfDurability(t *testing.T) {
	cart := eval.Keyed{Key: []byte("{east-1.0}/cart/durable")}
	rows := []eval.Keyed{cart, {Key: inventory.DurableKey(cart.Key), Row: eval.Row{Value: []byte("900")}}}
	to := destinations{tables: map[string]adminapi.TableSpec{
		"shop:carts": {Name: "shop:carts", Shards: 1, Durable: true},
		"plain":      {Name: "plain"},
	}}
	for table, want := range map[string][]eval.Keyed{"shop:carts": {cart}, "plain": rows} {
		if got := to.sort(table, rows)[table]; !reflect.DeepEqual(got, want) {
			t.Errorf("table %s gets %v", table, got)
		}
	}
}
