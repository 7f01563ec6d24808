//go:build e2e

package main

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestTheDebianPackageRunsTheDemoOutsideTheCheckout(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	sh := newShell(t).withEnv("ARCHITECTURES="+runtime.GOARCH, "ROOT="+root, "TMPDIR="+t.TempDir())
	sh.script("../..", `scripts/release 1.2.3 "$ROOT" && cd "$ROOT" && sha256sum -c SHA256SUMS-1.2.3 && dpkg-deb -x cellstone_1.2.3_*.deb .`,
		func(out string) bool { return strings.Count(out, ": OK") == 2 })
	unit, err := os.ReadFile(filepath.Join(root, "lib/systemd/system/cellstone.service"))
	if err != nil || !strings.Contains(string(unit), "ExecStart=/usr/bin/cellstone node run") {
		t.Errorf("the unit does not start the package's program (%v):\n%s", err, unit)
	}
	sh.script(root, "usr/bin/cellstone version && usr/bin/cellstone demo --json --duration=1s --rate=100 --timeout=10m", func(out string) bool {
		return strings.HasPrefix(out, "cellstone 1.2.3,") && strings.Contains(out, `"correct":true`) && !strings.Contains(out, `"correct":false`)
	})
}
