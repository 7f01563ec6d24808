package cli

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/cellstone/cellstone/internal/model/jsonyaml"
)

// SecretFlags names the flags whose values are secrets.
var SecretFlags = []string{"token", "join-token", "node-secret"}

const maxConfigFile = 1 << 20

// fillSettings sets each flag that was not given from its variable, or failing
// that from the config file, if there is one.
func (a *app) fillSettings(settings *pflag.FlagSet, file string) (err error) {
	settings.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = cmp.Or(err, checkSetting(flag, "--"+flag.Name))
		}
		variable := "CELLSTONE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			err = cmp.Or(err, set(flag, variable, value), checkSetting(flag, variable))
		}
	})
	if err != nil || file == "" {
		return err
	}
	data, err := a.readFile(file, maxConfigFile)
	if err != nil {
		return err
	}
	var lines map[string]yaml.Node
	if err := decodeYAML(data, &lines); err != nil {
		return err
	}
	return setFromLines(settings, file, lines)
}

func setFromLines(settings *pflag.FlagSet, file string, lines map[string]yaml.Node) error {
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		if err := setFromFile(settings.Lookup(name), fmt.Sprintf("%s, line %d: %s", file, lines[name].Line, name), lines[name]); err != nil {
			return err
		}
	}
	return nil
}

func setFromFile(flag *pflag.Flag, source string, value yaml.Node) error {
	if flag == nil {
		return fail(exitInvalid, "bad_config", "%s is not a setting", source)
	}
	if flag.Changed {
		return nil
	}
	items := []*yaml.Node{cmp.Or(value.Alias, &value)}
	if _, takesList := flag.Value.(pflag.SliceValue); takesList && items[0].Kind == yaml.SequenceNode {
		items = items[0].Content
	}
	for _, item := range items {
		switch item = cmp.Or(item.Alias, item); {
		case item.Kind != yaml.ScalarNode:
			return fail(exitInvalid, "bad_config", "%s takes a plain value", source)
		case jsonyaml.IsNull(item) || item.Value == "":
			return fail(exitInvalid, "bad_config", "%s is blank, null or a comment; give it a value, or leave it out", source)
		}
		if err := set(flag, source, item.Value); err != nil {
			return err
		}
	}
	return checkSetting(flag, source)
}

func set(flag *pflag.Flag, source, value string) error {
	if err := flag.Value.Set(value); err != nil {
		return fail(exitInvalid, "bad_config", "%s cannot be %q: %v", source, value, err)
	}
	flag.Changed = true
	return nil
}

// checkSetting looks at a setting that was given, whether as a flag, a variable or a line of the file, for a value that
// the node would take for another than was meant. Its error never quotes a secret.
func checkSetting(flag *pflag.Flag, source string) error {
	var problem string
	switch list, isList := flag.Value.(pflag.SliceValue); {
	case isList:
		problem = tidyList(flag.Name, list)
	case flag.Value.Type() == "string":
		problem = problemOfText(flag.Name, flag.Value.String())
	case slices.Contains([]string{"0", "0s", "0 B"}, flag.Value.String()):
		problem = "cannot be zero; leave it out for its default"
	}
	if problem == "" {
		return nil
	}
	return fail(exitInvalid, "bad_config", "%s %s", source, problem)
}

var (
	// placeholder is a variable that nothing has expanded.
	placeholder = regexp.MustCompile(`\$\{.*\}|\{\{.*\}\}|^\$[A-Z_]+$|^<no value>$`)

	// unsetWords are what programs print for a variable that is not set.
	unsetWords = []string{"null", "nil", "<nil>", "none", "undefined", "~"}
)

func problemOfText(name, text string) string {
	switch {
	case text != strings.TrimSpace(text):
		return "begins or ends with a space or a line break"
	case placeholder.MatchString(text):
		return "holds a variable, and a node expands none"
	case slices.Contains(SecretFlags, name) && slices.Contains(unsetWords, strings.ToLower(text)):
		return "is what a program prints for a variable that is not set, and so is no secret"
	}
	return ""
}

// tidyList drops the spaces after commas, and returns what is wrong with the items.
func tidyList(name string, list pflag.SliceValue) (problem string) {
	var items []string
	for _, item := range list.GetSlice() {
		item = strings.TrimSpace(item)
		_, port, _ := net.SplitHostPort(item)
		if isAddress := name == "join" || name == "directory"; isAddress && port == "" || item == "" || strings.Contains(item, " ") {
			problem = fmt.Sprintf("cannot have %q; part its items with commas, and write an address as host:port", item)
		}
		problem = cmp.Or(problemOfText(name, item), problem)
		items = append(items, item)
	}
	_ = list.Replace(items) // A list of strings takes any.
	return problem
}
