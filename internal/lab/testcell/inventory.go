package testcell

import (
	"context"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// CreateInventory makes an inventory with the default settings, in the cell of the node at addr.
func CreateInventory(t testing.TB, addr, name string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	err := adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) error {
		return adminapi.Client{Addr: addr}.CreateInventory(ctx, adminapi.InventorySpec{Name: name})
	})
	if err != nil {
		t.Fatal(err)
	}
}
