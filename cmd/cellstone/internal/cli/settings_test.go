package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/server/node"
)

func nodeSettings(cfg *node.Config) *pflag.FlagSet {
	settings := pflag.NewFlagSet("", pflag.ContinueOnError)
	cfg.AddFlags(settings)
	new(logSettings).addFlags(settings)
	settings.String("token", "", "")
	return settings
}

func readNodeFile(file string) (cfg node.Config, err error) {
	err = (&app{stdin: strings.NewReader(file)}).fillSettings(nodeSettings(&cfg), "-")
	return cfg, err
}

// This walks the node's flags, so a new setting is covered without a new test.
func TestNoSettingOfANodeIsMisread(t *testing.T) {
	misread := map[string][]string{
		"string":      {"${NAME}", `"{{ name }}"`, "|\n  text\n"},
		"stringSlice": {"a:1 b:1", "[a:1, null]", "a:1,,b:1"},
		"int":         {"0", "1.5", "1,000"},
		"cores":       {"0", "0,5"},
		"duration":    {"0", "0s", "10", "1,5s"},
		"size":        {"0", "512", "1,5GiB", "10%"},
	}
	nodeSettings(new(node.Config)).VisitAll(func(flag *pflag.Flag) {
		values := append([]string{"", "null", "~", `""`, "#text", "!text"}, misread[flag.Value.Type()]...)
		if slices.Contains(SecretFlags, flag.Name) {
			values = append(values, `"null"`, "None", "undefined")
		}
		for _, value := range values {
			if _, err := readNodeFile(flag.Name + ": " + value); err == nil || !strings.Contains(err.Error(), "line 1") {
				t.Errorf("%s: %s gave %v", flag.Name, value, err)
			}
		}
	})
}

func TestANodesFlagsAndVariablesAreCheckedLikeItsFile(t *testing.T) {
	settings := nodeSettings(new(node.Config))
	if err := settings.Parse([]string{"--snapshot-rate=0"}); err != nil || new(app).fillSettings(settings, "") == nil {
		t.Errorf("a flag of zero was accepted, or did not parse: %v", err)
	}
	t.Setenv("CELLSTONE_TOKEN", "null")
	if _, err := readNodeFile(""); err == nil || !strings.Contains(err.Error(), "CELLSTONE_TOKEN") {
		t.Errorf("a token of null gave %v", err)
	}
}

func TestAddressesMayHaveSpacesAfterTheirCommas(t *testing.T) {
	cfg, err := readNodeFile("join: &first a:1, b:1\ndirectory: *first")
	if want := []string{"a:1", "b:1"}; err != nil || !slices.Equal(cfg.Join, want) || !slices.Equal(cfg.Directory, want) {
		t.Errorf("got %q and %q, %v", cfg.Join, cfg.Directory, err)
	}
}
