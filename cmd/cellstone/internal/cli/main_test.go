package cli

import (
	"os"
	"testing"
)

// TestMain keeps the tests from the fleet and the credentials of whoever runs them.
func TestMain(m *testing.M) {
	for _, name := range []string{"ADDR", "TOKEN", "DIR", "CONFIG", "NODE_SECRET"} {
		os.Unsetenv("CELLSTONE_" + name)
	}
	m.Run()
}
