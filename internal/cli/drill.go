package cli

import "github.com/spf13/cobra"

func (a *app) drillCommand() *cobra.Command {
	return noun("drill", "Make a fleet fail under load, and check every answer", a.recordCommand(), a.checkCommand())
}
