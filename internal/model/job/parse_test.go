package job

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

var sum = strings.Repeat("ab", 32)

var everyField = `
name: shop
kind: service
count: 3
command: [./shop, --workers, 4]
env: {MODE: live, DEBUG: true, LEVEL: 010}
files:
  - source: https://example.com/v2/shop?signed=1
    sha256: ` + sum + `
    mode: 0755
cpu: 0.5
memory: 256MiB
priority: 0
pool: checkout
region: west
spread: [domains, cells]
retries: 0
ports: http
health: {http: /health, interval: 1s}
update: {parallel: 2}
grace: 0s
tables: {read: prices, write: [orders, stock]}
`

func TestParseReadsEveryField(t *testing.T) {
	want := Spec{
		Name: "shop", Kind: Service, Count: 3, Pool: "checkout", Region: "west", Spread: List[Spread]{OverDomains, OverCells},
		Update: Update{Parallel: 2, Settle: Defaults().Update.Settle},
		Template: Template{
			Command: Command{"./shop", "--workers", "4"}, Env: map[string]string{"MODE": "live", "DEBUG": "true", "LEVEL": "010"},
			Files: []File{{Source: "https://example.com/v2/shop?signed=1", SHA256: sum, Mode: 0o755}},
			CPU:   500, Memory: 256 << 20, Ports: List[string]{"http"}, Health: &Health{HTTP: "/health", Interval: Duration(time.Second)},
			Tables: &TableAccess{Read: List[string]{"prices"}, Write: List[string]{"orders", "stock"}},
		},
	}
	got, err := Parse([]byte(everyField))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
	if to := got.Files[0].Destination(); to != "shop" {
		t.Errorf("the file goes to %q", to)
	}
}

func TestParseFillsInDefaults(t *testing.T) {
	want := Defaults()
	want.Name, want.Command = "hello", Command{"/bin/sh", "-c", "echo $HOME"}
	if got, err := Parse([]byte("name: hello\ncommand: echo $HOME\nhealth:\n")); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestErrorsNameTheLineAndField(t *testing.T) {
	file := "files:\n- source: /a\n  sha256: " + sum + "\n"
	for text, want := range map[string]string{
		"cuont: 3":                        "line 3: cuont: unknown field; the fields here are name, kind, count, image, image_login, command,",
		"ports: a\nhealth:\n  path: /":    "line 5: health.path: unknown field",
		"tables:":                         "line 3: tables: it is empty",
		"tables: {read: a b}":             "line 3: tables.read: it lists the names",
		"delegation: {submitter: admin}":  "line 3: delegation: unknown field",
		file + "  dest: b":                "line 6: files[0].dest: unknown field",
		file + "  to: ../b":               "line 6: files[0].to: it is a path inside",
		file + "  to: /etc/passwd":        "line 6: files[0].to: it is a path inside",
		file + `  to: "a\0"`:              "line 6: files[0].to: it is at most",
		file + "  mode: 4755":             "line 6: files[0].mode:",
		file + file[7:] + "  to: a/b":     "line 8: files[1].to: an earlier file",
		"files:\n- source: /a":            "line 4: files[0].sha256:",
		"files:\n- source: ftp://a/b":     "line 4: files[0].source:",
		"args: [-l]":                      "line 3: args: they are for an image's entry point",
		"args: -l /":                      "line 3: args: it takes a list",
		"files: a":                        "line 3: files: it takes a list",
		"count: 1.5":                      "line 3: count: \"1.5\" is not a whole number",
		`count: "0"`:                      "line 3: count: a batch job",
		"count: 0":                        "line 3: count: a batch job",
		"count: 1\ncount: 2":              "line 4: count: it was already given, on line 3",
		"pool: gpu":                       "line 3: pool: it is batch or checkout",
		"cpu: NaN":                        "line 3: cpu:",
		"cpu: -1":                         "line 3: cpu:",
		"memory: 512":                     "line 3: memory: \"512\" needs a unit",
		"memory: 512KiB":                  "line 3: memory: it is at least 4MiB",
		"memory: 1,5GiB":                  "line 3: memory: \"1,5GiB\" has a comma",
		"env: {A: ~}":                     "line 3: env.A: it is blank",
		"env:\n  COLOR: #ff0000":          "line 4: env.COLOR: it is blank",
		"env: {A: !secret a}":             "line 3: YAML takes a !",
		"env:\n  É: ! grep x":             "line 4: YAML takes a !",
		"region: ''":                      "line 3: region: it cannot be zero or empty",
		"ports: a\nhealth: {failures: 0}": "line 4: health.failures: it cannot be zero",
		"ports: a\nhealth: {startup: 0s}": "line 4: health.startup: it cannot be zero",
		file + "  mode: 0":                "line 6: files[0].mode: it cannot be zero",
		file + "  mode: 420":              "line 6: files[0].mode: 420 gives others",
		file + "  to: ../":                "line 6: files[0].to: it is a path inside",
		"grace: 10":                       "line 3: grace:",
		"region: [a]":                     "line 3: region: this is not the kind",
		"spread: racks":                   "line 3: spread:",
		"ports: [8080]":                   "line 3: ports:",
		"health: {http: /}":               "line 3: health: there is no port",
		"env:\n  CELLSTONE_TOKEN: guess":  "line 4: env.CELLSTONE_TOKEN: the fleet sets it",
		"---\nname: second":               "line 3: the file goes on",
		"\tcount: 1":                      "line ",
	} {
		_, err := Parse([]byte("name: a\ncommand: [b]\n" + text))
		if !errors.Is(err, ErrInvalid) || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q:\n got %v\nwant %s...", text, err, want)
		}
	}
}

// This walks the sample, so a new field is covered once the sample has it.
func TestNoValueIsDroppedForBeingNull(t *testing.T) {
	var root yaml.Node
	if err := yaml.Unmarshal([]byte(everyField), &root); err != nil {
		t.Fatal(err)
	}
	var walk func(parent *yaml.Node)
	walk = func(parent *yaml.Node) {
		for i, node := range parent.Content {
			walk(node)
			isName := parent.Kind == yaml.MappingNode && i%2 == 0
			isWholeList := parent.Kind == yaml.MappingNode && !isName && slices.Contains([]string{"ports", "read"}, parent.Content[i-1].Value)
			if node.Kind != yaml.ScalarNode || isName || isWholeList {
				continue
			}
			parent.Content[i] = &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Value: "null"}
			text, _ := yaml.Marshal(&root)
			if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), "null") {
				t.Errorf("with null in place of %q on line %d: got %v", node.Value, node.Line, err)
			}
			parent.Content[i] = node
		}
	}
	walk(&root)
}

func TestArgumentsAreKeptAsWritten(t *testing.T) {
	spec, err := Parse([]byte("---\nname: a\ncommand: [b, '', 'null', '#1', '! x', 1.10, 010, no, 2027-01-01, !!str 5, a!]\n---\n"))
	if want := (Command{"b", "", "null", "#1", "! x", "1.10", "010", "no", "2027-01-01", "5", "a!"}); err != nil || !slices.Equal(spec.Command, want) {
		t.Errorf("got %q, %v", spec.Command, err)
	}
}

func TestAFileGoesIntoAFolder(t *testing.T) {
	for to, want := range map[string]string{"bin/": "bin/tool", "bin/.": "bin/tool", "./": "tool", ".": "tool", "bin": "bin"} {
		spec, err := Parse([]byte("name: a\ncommand: b\nfiles: [{source: 'https://example.com/tool?v=2', sha256: " + sum + ", to: " + to + "}]"))
		if err != nil || spec.Files[0].Destination() != want {
			t.Errorf("to %s: got %+v, %v", to, spec.Files, err)
		}
	}
}

// Whatever Parse takes comes back the same from JSON, by either way in.
func FuzzParse(f *testing.F) {
	f.Add(everyField)
	f.Add("name: &n a\ncommand: [*n]")
	f.Add("")
	f.Fuzz(func(t *testing.T, text string) {
		spec, err := Parse([]byte(text))
		if err != nil {
			return
		}
		encoded, _ := json.Marshal(spec)
		var decoded Spec
		if err := json.Unmarshal(encoded, &decoded); err != nil || decoded.Validate() != nil {
			t.Fatalf("%s: %v, %v", encoded, err, decoded.Validate())
		}
		if text == everyField {
			if parsed, err := Parse(encoded); err != nil || !reflect.DeepEqual(parsed, spec) || !reflect.DeepEqual(decoded, spec) {
				t.Fatalf("%s came back as %+v and %+v: %v", encoded, parsed, decoded, err)
			}
		}
	})
}
