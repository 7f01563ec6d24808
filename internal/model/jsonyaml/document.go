package jsonyaml

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Document returns the one YAML or JSON document of a file that a person wrote, or nil if the file has none.
//
// It refuses a tag, because YAML would drop the first word of a value such as "! grep x" or "!secret x" in silence.
// It refuses an unused anchor before an unquoted value, such as "&copy Shop", for the same reason.
func Document(text []byte) (*yaml.Node, error) {
	text, err := Normalize(text)
	if err != nil {
		return nil, err
	}
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case err == io.EOF && root == nil:
			return nil, nil
		case err == io.EOF:
			return root, cmp.Or(rejectTags(root, exclamationsIn(text)), rejectUnusedAnchors(root))
		case err != nil:
			return nil, errors.New(hints.Replace(strings.TrimPrefix(err.Error(), "yaml: ")))
		case IsNull(document.Content[0]): // As after a last "---".
		case root != nil:
			return nil, fmt.Errorf("line %d: the file goes on after its first document", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// hints adds the usual causes to the library's least helpful messages.
var hints = strings.NewReplacer(
	"cannot start any token", "cannot start any token; indent with spaces and not tabs, and quote a value that begins with `, @ or %",
	"not allowed in this context", "not allowed in this context; quote a value that has a colon, and check the spaces on this line and the one before",
)

// IsNull reports whether a value is blank, null, ~ or only a comment. A template leaves those for a variable that is not set.
func IsNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// A position is a line and a column, which count characters from 1.
type position struct{ line, column int }

// exclamationsIn finds each "!" that has a space after it. The library keeps no trace in a node of a tag that is only that.
func exclamationsIn(text []byte) map[position]bool {
	found := map[position]bool{}
	for number, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		column := 0
		for i := range line {
			if column++; strings.HasPrefix(line[i:], "! ") {
				found[position{number + 1, column}] = true
			}
		}
	}
	return found
}

// rejectTags allows only !!str, which some writers of YAML put out, and which changes no text.
func rejectTags(node *yaml.Node, exclamations map[position]bool) error {
	tagged := node.Kind == yaml.ScalarNode && exclamations[position{node.Line, node.Column}]
	if node.Style&yaml.TaggedStyle != 0 {
		tagged = node.Tag != "!!str"
	}
	if tagged {
		return fmt.Errorf("line %d: YAML takes a ! at the start of a value for a tag; put the value in quotes", node.Line)
	}
	for _, child := range node.Content {
		if err := rejectTags(child, exclamations); err != nil {
			return err
		}
	}
	return nil
}

func rejectUnusedAnchors(root *yaml.Node) error {
	nodes, used := []*yaml.Node{root}, map[*yaml.Node]bool{}
	for i := 0; i < len(nodes); i++ {
		nodes, used[nodes[i].Alias] = append(nodes, nodes[i].Content...), true
	}
	for _, node := range nodes {
		if node.Anchor != "" && node.Kind == yaml.ScalarNode && node.Style == 0 && !used[node] {
			return fmt.Errorf("line %d: YAML takes a & at the start of a value for an anchor; put the value in quotes", node.Line)
		}
	}
	return nil
}
