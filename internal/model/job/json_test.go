package job_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/job"
)

func TestTheStringsOfAJSONFileAreKeptAsWritten(t *testing.T) {
	spec, err := job.Parse([]byte(`{"name": "a", "command": ["\/bin\/echo", "a` + "\u0085" + `b \ud83d\ude00"]}`))
	if err != nil {
		t.Fatal(err)
	}
	if spec.Command[0] != "/bin/echo" || spec.Command[1] != "a\u0085b \U0001f600" {
		t.Errorf("the command is %q", spec.Command)
	}
}
