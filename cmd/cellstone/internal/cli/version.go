package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show which build this is", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version, commit := build()
			object := fields{"version": version, "commit": commit, "protocol": wire.NodeVersion, "client_protocol": wire.ClientVersion, "go": runtime.Version()}
			return a.say(object, "cellstone %s, protocol %d between nodes and %d for clients, built with %s", version, wire.NodeVersion, wire.ClientVersion, runtime.Version())
		},
	}
}

// build returns what Go stamped on the program. Between releases, the version ends with the commit.
func build() (version, commit string) {
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			}
		}
	}
	return cmp.Or(version, "(devel)"), commit
}
