package job

import "testing"

func TestTextThatJSONWouldChangeIsRefused(t *testing.T) {
	for text, valid := range map[string]bool{"café.csv": true, "caf\xe9.csv": false} {
		for _, template := range []Template{
			{Command: Command{"cat", text}},
			{Command: Command{"true"}, Env: map[string]string{"FILE": text}},
		} {
			spec := Defaults()
			spec.Name, spec.Template = "report", template
			if err := spec.Validate(); (err == nil) != valid {
				t.Errorf("%+v: got %v", template, err)
			}
		}
	}
}
