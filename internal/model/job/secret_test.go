package job

import (
	"strings"
	"testing"
)

func TestImagesAndSecretsTakeNoBytesThatJSONWouldReplace(t *testing.T) {
	for _, template := range []Template{
		{Image: "oci:/caf\xe9"},
		{Image: "shop", Secrets: []Secret{{Name: "db", Env: "CAF\xc9"}}},
		{Image: "shop", Secrets: []Secret{{Name: "db", File: "caf\xe9"}}},
	} {
		if err := template.validate(); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("%+v: got %v", template, err)
		}
	}
}
