package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty lists the flags for which empty text has a meaning: no token, the first page, and no tables.
// A node that needs a join token says so itself.
var mayBeEmpty = []string{"token", "join-token", "after", "read", "write"}

// checkNoFlagIsEmpty refuses what an unset shell variable leaves. To take that for a flag that was left out would send
// a write without its request id, or a command to the local fleet in place of the one that was meant.
func checkNoFlagIsEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		empty := flag.Value.Type() == "string" && flag.Value.String() == ""
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			empty = len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
		}
		if empty && !slices.Contains(mayBeEmpty, flag.Name) {
			err = fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

// readNumbersAsDecimal makes every whole-number flag of a command and its subcommands read 010 as ten, where the
// library would read it as eight.
func readNumbersAsDecimal(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains([]string{"int", "int64", "uint", "uint64"}, flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		readNumbersAsDecimal(sub)
	}
}

type decimalValue struct{ pflag.Value }

// leadingZeros allows the underscores that the library does, as in 100_000.
var leadingZeros = regexp.MustCompile(`^([-+]?)0*([0-9][0-9_]*)$`)

func (v decimalValue) Set(text string) error {
	if !leadingZeros.MatchString(text) {
		return errors.New("it is not a whole number")
	}
	return v.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}
