package jsonyaml_test

import (
	"encoding/binary"
	"encoding/json"
	"testing"
	"unicode/utf16"

	"go.yaml.in/yaml/v3"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/jsonyaml"
)

func TestYAMLReadsEveryStringAsJSONDoes(t *testing.T) {
	piece := rapid.OneOf(
		rapid.SampledFrom([]string{
			" ", "\u0085", "\u2028", "\u2029", "\x7f", "\ufeff", "\ufffd", "\uffff", "#", ": ",
			`\/`, `\\`, `\"`, `\b`, `\f`, `\n`, `\r`, `\t`, `\u0000`, `\u0085`, `\ud83d\ude00`, "ud83d",
		}),
		rapid.StringMatching(`[^"\\\x00-\x1f]`),
	)
	rapid.Check(t, func(t *rapid.T) {
		text := "\t[\n\t\""
		for _, p := range rapid.SliceOf(piece).Draw(t, "pieces") {
			text += p
		}
		text += `"]`
		var want, got []string
		if err := json.Unmarshal([]byte(text), &want); err != nil {
			t.Fatal(err)
		}
		normalized, err := jsonyaml.Normalize([]byte(text))
		if err == nil {
			err = yaml.Unmarshal(normalized, &got)
		}
		if err != nil || got[0] != want[0] {
			t.Fatalf("%q was read as %q, with the error %v", text, got, err)
		}
	})
}

func TestAStringThatIsNoUnicodeIsAnError(t *testing.T) {
	for _, text := range []string{"\"\xff\"", `"\ud83d"`, `"\ude00\ud83d"`, `"\ud83d\n"`} {
		if _, err := jsonyaml.Normalize([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestADocumentIsReadAlikeInEveryEncodingAndLosesNoWord(t *testing.T) {
	const refused = ""
	for text, want := range map[string]string{
		"a: ! test -d /":      refused,
		"a: &copy Shop":       refused,
		"a: '&copy Shop'":     "&copy Shop",
		"a: &x café 😀\nb: *x": "café 😀",
		`{"a": "\/"}`:         "/",
	} {
		units := utf16.Encode([]rune("\ufeff" + text))
		little, _ := binary.Append(nil, binary.LittleEndian, units)
		big, _ := binary.Append(nil, binary.BigEndian, units)
		for _, file := range [][]byte{[]byte(text), little, big} {
			got := refused
			if root, err := jsonyaml.Document(file); err == nil {
				got = root.Content[1].Value
			}
			if got != want {
				t.Errorf("%q was read as %q, and want %q", file, got, want)
			}
		}
	}
}
