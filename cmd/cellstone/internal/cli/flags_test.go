package cli

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/model/job"
)

// visitEveryFlag gives each flag of each command, from a command line that has yet to be parsed.
func visitEveryFlag(cmd *cobra.Command, visit func(*cobra.Command, *pflag.Flag)) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) { visit(cmd, flag) })
	for _, sub := range cmd.Commands() {
		visitEveryFlag(sub, visit)
	}
}

func TestNoFlagTakesEmptyTextForNone(t *testing.T) {
	visitEveryFlag(new(app).rootCommand(), func(cmd *cobra.Command, flag *pflag.Flag) {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.AddFlag(flag)
		if flags.Set(flag.Name, "") == nil && checkNoFlagIsEmpty(flags) == nil && !slices.Contains(mayBeEmpty, flag.Name) {
			t.Errorf("%s takes an empty --%s", cmd.CommandPath(), flag.Name)
		}
	})
	expectError(t, exitInvalid, "bad_usage", "--request-id is empty", "", "add", "k", "--by=1", "--request-id=", nowhere, "--timeout=100ms")
	expectError(t, exitInvalid, "bad_usage", "--addr is empty", "", "delete", "k", "--addr=")
}

func TestNoFlagReadsANumberAsOctal(t *testing.T) {
	visitEveryFlag(new(app).rootCommand(), func(cmd *cobra.Command, flag *pflag.Flag) {
		if flag.Value.Set("010") == nil && flag.Value.String() == "8" {
			t.Errorf("%s reads --%s=010 as 8", cmd.CommandPath(), flag.Name)
		}
	})
}

func TestAVariableOfAJobIsKeptAsTyped(t *testing.T) {
	var spec job.Spec
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	addSpecFlags(flags, &spec)
	err := flags.Parse(strings.Fields(`--env OPTS=a=1,b=2 --env QUOTED="x" --env EMPTY=`))
	if want := map[string]string{"OPTS": "a=1,b=2", "QUOTED": `"x"`, "EMPTY": ""}; err != nil || !maps.Equal(spec.Env, want) {
		t.Errorf("got %q, %v", spec.Env, err)
	}
}
