package adminapi

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/job"
)

func TestARestrictedStatusSaysNothingOfWhatTheTasksRun(t *testing.T) {
	const hidden = "hunter2"
	status := JobStatus{Tables: job.TableAccess{Write: []string{"orders"}}}
	status.Spec.Template = job.Template{
		Image: hidden, Command: job.Command{hidden}, Args: job.Args{hidden}, Env: map[string]string{"A": hidden}, Files: []job.File{{Source: hidden}},
		Ports: []string{"http"},
	}
	status.RestrictTo(job.TableAccess{})
	if text, _ := json.Marshal(status); strings.Contains(string(text), hidden) || len(status.Spec.Ports) == 0 {
		t.Errorf("the status is %s", text)
	}
}
