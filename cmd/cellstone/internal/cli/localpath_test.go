package cli

import (
	"os"
	"strings"
	"testing"
)

func TestADestinationThatIsNotLocalIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	commands := []string{
		"backup create @ " + nowhere, "backup verify @", "backup restore @ " + nowhere,
		"init --authority=@", "dev up --detach --dir=@", "drill calm --out=@", "drill record --out=@ " + nowhere,
		"bench checkout --out=@ " + nowhere, "node run --insecure --name=a --cell=c --region=r --domain=d --data-dir=@",
	}
	for _, command := range commands {
		for _, destination := range []string{"gs://bucket/x", "file:///backups", "backup@host:x", "~/backups"} {
			args := strings.Fields(strings.Replace(command, "@", destination, 1))
			expectError(t, exitInvalid, "bad_usage", "must be a path on this machine", "", args...)
		}
	}
	expectError(t, exitInvalid, "bad_usage", "must be a folder", "", "backup", "create", "-", nowhere)
	t.Setenv("CELLSTONE_DATA_DIR", "s3://bucket/x")
	expectError(t, exitInvalid, "bad_usage", "must be a path on this machine", "", "node", "run", "--insecure")
	if made, _ := os.ReadDir("."); len(made) > 0 {
		t.Errorf("the refused commands made %v", made)
	}

	if exit, _, stderr := run(t, "", "init", "--authority=./odd:name"); exit != exitDone {
		t.Errorf("a local path with a colon was refused: %s", stderr)
	}
}
