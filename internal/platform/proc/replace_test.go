package proc

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

// The test runs three times: to start a process, as that process, and as its replacement.
func TestAReplacedProcessKeepsItsNameAndReapsItsChildren(t *testing.T) {
	const stage, childID, firstName = "REPLACE_TEST_STAGE", "REPLACE_TEST_CHILD", "REPLACE_TEST_NAME"
	Resume()
	name, _ := os.ReadFile(nameFile)
	switch os.Getenv(stage) {
	case "":
		t.Setenv(stage, "first")
		if output, err := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	case "first":
		child := exec.Command("sleep", "0.2")
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		t.Setenv(stage, "second")
		t.Setenv(childID, strconv.Itoa(child.Process.Pid))
		t.Setenv(firstName, string(name))
		t.Fatal(Replace())
	case "second":
		if string(name) != os.Getenv(firstName) {
			t.Errorf("the process is named %q, and was %q", name, os.Getenv(firstName))
		}
		pid, _ := strconv.Atoi(os.Getenv(childID))
		for child, began := Of(pid), time.Now(); !child.Reaped(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatal("its child is never reaped")
			}
		}
	}
}
