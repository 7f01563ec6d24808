// Cellstone is the one program: a node, its command line, and local fleets.
// docs/reference/cli.md describes it.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/cellstone/cellstone/cmd/cellstone/internal/cli"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

func main() {
	abortOnCrash()
	for _, secret := range cli.SecretFlags {
		proc.HideFlag("--" + secret) // Tasks can read command lines.
	}
	proc.Resume()

	// The first signal asks the command to finish. A second ends it at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// abortOnCrash makes a panic or a fatal error end the process with SIGABRT. Go's usual exit code for them is 2, which
// here tells a script that nothing was changed, and tells systemd not to restart a node.
//
// It asks for no core file, which would hold tokens and keys, and would keep a node's sockets open while it is written.
func abortOnCrash() {
	debug.SetTraceback("crash")
	var core syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_CORE, &core) == nil {
		core.Cur = 0
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &core) // A process may always lower its limit.
	}
}
