package cli

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// guideDescription returns the description in the guide.
func guideDescription(t *testing.T) string {
	guide, err := os.ReadFile("../../../../docs/operations/deploy.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(regexp.MustCompile("(?s)```yaml\n(# fleet.yaml.*?)```").FindSubmatch(guide)[1])
}

func prepareFrom(t *testing.T, description, folder string) (exit int, output string) {
	var out strings.Builder
	exit = Run(t.Context(), []string{"fleet", "prepare", "-", "--folder", folder}, strings.NewReader(description), &out, &out)
	return exit, out.String()
}

// privateFiles returns the text of each file in a folder, and checks that others cannot read the secrets.
func privateFiles(t *testing.T, folder string) map[string]string {
	files := map[string]string{}
	err := fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if info, _ := entry.Info(); info.Mode()&0o077 != 0 && entry.Name() != "ca.pem" {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
		text, err := os.ReadFile(filepath.Join(folder, name))
		files[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestPreparingTheGuidesFleetAgainChangesOnlyWhatWasEdited(t *testing.T) {
	description, folder := guideDescription(t), filepath.Join(t.TempDir(), "fleet")
	prepare := func(description string) map[string]string {
		if exit, output := prepareFrom(t, description, folder); exit != 0 {
			t.Fatal(output)
		}
		return privateFiles(t, folder)
	}
	first := prepare(description)
	for name, text := range first {
		node, isConfig := strings.CutSuffix(name, "/node.yaml")
		_, signs := first[node+"/authority/ca-key.pem"]
		if isConfig && (signs != strings.Contains(text, "cell: directory\n") || signs == strings.Contains(text, "join-token: ")) {
			t.Errorf("%s has the authority: %v, and these settings:\n%s", node, signs, text)
		}
	}
	if again := prepare("\ufeff" + strings.ReplaceAll(description, "\n", "\r\n")); !maps.Equal(first, again) {
		t.Error("the same description, as Windows saves it, gave other files")
	}
	edited := prepare(strings.Replace(description, "east-1-b1", "east-1-b2", 1))
	first["nodes/east-1-b2/node.yaml"] = strings.Replace(first["nodes/east-1-b1/node.yaml"], "east-1-b1", "east-1-b2", 1)
	if delete(first, "nodes/east-1-b1/node.yaml"); !maps.Equal(first, edited) {
		t.Error("replacing one node changed other files than that node's")
	}
}

func TestABadDescriptionIsExplainedAndWritesNothing(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"memory: 8GiB", "memroy: 8GiB", "line 3: memroy is not a setting"},
		{"memory: 8GiB", "memory: plenty", "line 3: memory cannot be"},
		{"memory: 8GiB", "memory:", "line 3: memory is blank"},
		{"memory: 8GiB", "data-dir: ${DISK}", "holds a variable"},
		{"memory: 8GiB", "insecure: true", "the description decides it"},
		{"    region: west\n", "", "west-1: a region needs a name"},
		{"    region: west\n", "    regoin: west\n", "regoin is unknown"},
		{"      rack-3: {west-1-n3: 10.1.3.1}\n", "", "at least 3 domains"},
		{"west-1-n3", "east-1-n3", "two nodes are named east-1-n3"},
		{"west-1-n3", "../n3", "a node needs a name"},
		{"10.1.3.1", "10.0.3.1:7400", "both have the address 10.0.3.1:7400"},
		{"10.1.3.1", "10.1.3.300", "west-1-n3 needs the host"},
		{"10.1.3.1", "0.0.0.0", "west-1-n3 needs the host"},
		{"10.1.3.1", "", "west-1-n3 needs the host"},
		{"  west-1:", "  east-1:", "already defined"},
		{"  west-1:", "  directory:", "no cell may be named directory"},
		{guideDescription(t), "", "it has no cells"},
	} {
		folder := filepath.Join(t.TempDir(), "fleet")
		exit, output := prepareFrom(t, strings.Replace(guideDescription(t), c.old, c.new, 1), folder)
		if _, err := os.Stat(folder); exit != exitInvalid || !strings.Contains(output, c.want) || err == nil {
			t.Errorf("want %q and no folder, but got exit %d, the folder's error %v, and:\n%s", c.want, exit, err, output)
		}
	}
}

func TestOnlyMachinesThatHoldTablesGetTheFleetsCountOfProcesses(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "fleet")
	if exit, output := prepareFrom(t, strings.Replace(guideDescription(t), "memory: 8GiB", "processes: 4", 1), folder); exit != 0 {
		t.Fatal(output)
	}
	files := privateFiles(t, folder)
	for node, want := range map[string]bool{"east-1-n1": true, "east-1-b1": false, "directory-e1": false} {
		if text := files["nodes/"+node+"/node.yaml"]; text == "" || strings.Contains(text, "processes:") != want {
			t.Errorf("%s has these settings:\n%s", node, text)
		}
	}
}

func TestPrepareLeavesAFolderOfOtherFilesAlone(t *testing.T) {
	folder := t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, "nodes"), []byte("mine"), 0o600); err != nil {
		t.Fatal(err)
	}
	if exit, output := prepareFrom(t, guideDescription(t), folder); exit != exitInvalid || !maps.Equal(privateFiles(t, folder), map[string]string{"nodes": "mine"}) {
		t.Errorf("got exit %d, the files %v, and:\n%s", exit, privateFiles(t, folder), output)
	}
}
