package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Show which build this is", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version, commit := release.Build()
			object := fields{"version": version, "commit": commit, "protocol": release.Newest, "client_protocol": wire.ClientVersion, "go": runtime.Version()}
			return a.say(object, "cellstone %s, protocol %d between nodes and %d for clients, built with %s", version, release.Newest, wire.ClientVersion, runtime.Version())
		},
	}
}
