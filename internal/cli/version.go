package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/wire"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show which build this is", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version := "(devel)"
			if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
				version = info.Main.Version
			}
			object := fields{"version": version, "protocol": wire.Version, "go": runtime.Version()}
			return a.say(object, "cellstone %s, protocol %d, built with %s", version, wire.Version, runtime.Version())
		},
	}
}
