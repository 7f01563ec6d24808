package testcell

import (
	"context"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// CreateInventory makes an inventory with the default settings, in the cell of the node at addr.
func CreateInventory(t testing.TB, addr, name string) {
	t.Helper()
	CreateInventoryAs(t, addr, adminapi.InventorySpec{Name: name})
}

// CreateInventoryAs is CreateInventory with other settings.
func CreateInventoryAs(t testing.TB, addr string, spec adminapi.InventorySpec) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	err := adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) error {
		return adminapi.Client{Addr: addr}.CreateInventory(ctx, spec)
	})
	if err != nil {
		t.Fatal(err)
	}
}
