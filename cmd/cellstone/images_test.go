//go:build e2e

package main

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/lab/testimage"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// runsAndPrints runs a batch job, given the fields of its file beyond its name.
func (sh shell) runsAndPrints(name, fields, want string) {
	sh.t.Helper()
	sh.withStdin(fmt.Sprintf("{name: %s, retries: 0, %s}", name, fields)).ok("job", "run", "-", "--wait")
	if got := sh.text("job", "logs", name).exits(0).stdout; !strings.Contains(got, want) {
		sh.t.Errorf("%s printed %q, want %q", name, got, want)
	}
}

func (sh shell) failsBecause(name, fields, reason string) {
	sh.t.Helper()
	sh.withStdin(fmt.Sprintf("{name: %s, retries: 0, %s}", name, fields)).run("job", "run", "-", "--wait").exits(1, 2).says(reason)
}

// expectHidden looks in every file of the fleet, which has its logs and events too.
func (sh shell) expectHidden(secret string) {
	encoded := base64.StdEncoding.EncodeToString([]byte(secret))[:len(secret)]
	if out, _ := exec.Command("grep", "-rlF", "-e", secret, "-e", encoded, sh.dir).Output(); len(out) > 0 {
		sh.t.Errorf("the secret is in %s", out)
	}
}

func TestTasksGetTheirSecrets(t *testing.T) {
	const password = "correct-horse-4417"
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=1", "--tls")
	sh.withStdin(password+"\r\n").ok("secret", "put", "db", "--job=reader")
	sh.withStdin("\xff\x00").ok("secret", "put", "binary", "--job=reader")
	sh.withStdin("").run("secret", "put", "empty").exits(2)
	sh.ok("secret", "list").has(`{"secrets": [{"name": "binary"}, {"name": "db", "jobs": ["reader"]}]}`)

	const reads = `tables: {}, secrets: [{name: db, env: DB, file: keys/db}], command: 'echo ${#DB} ${DB#correct-} $(wc -c < keys/db); readlink keys/db'`
	sh.runsAndPrints("reader", reads, "18 horse-4417 20")
	if lines := sh.ok("job", "logs", "reader").list("lines"); exec.Command("test", "-e", lines[1]["text"].(string)).Run() == nil {
		t.Errorf("%s has outlived its task", lines[1]["text"])
	}
	sh.failsBecause("other", reads, "not granted to the job other")
	sh.failsBecause("reader", "tables: {}, secrets: [{name: binary, env: B}], command: ['true']", "can only be a file")
	sh.failsBecause("reader", "secrets: [{name: db, file: ../x}], command: ['true']", "inside the task's work folder")

	carol := sh.withEnv("CELLSTONE_TOKEN=" + sh.ok("token", "create", "carol", "--role=jobs").field("token"))
	carol.failsBecause("reader", reads, "not granted to jobs that the token carol submits")
	carol.withStdin("x").run("secret", "put", "db").fails(3, "forbidden")
	sh.withStdin("correct-staple").ok("secret", "put", "db", "--job=reader", "--submitter=carol")
	carol.runsAndPrints("reader", "priority: 1, "+reads, "14 staple 14")

	sh.ok("secret", "delete", "db")
	sh.run("secret", "delete", "db").fails(1, "unknown_secret")
	sh.failsBecause("reader", reads, "no secret named db")
	sh.expectHidden(password)
}

func TestTasksRunInImages(t *testing.T) {
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=3")
	r, image := sh.startRegistry(), sh.shellImage(runtime.GOARCH)
	r.push(sh, "v1", image)
	r.push(sh, "foreign", sh.shellImage("s390x"))
	sh.withStdin("shop:"+registryPassword+"\n").ok("secret", "put", "login", "--job=shop")
	sh.withStdin("shop:wrong").ok("secret", "put", "wrong", "--job=shop")
	shop := fmt.Sprintf("image: '%s', image_login: login", r.ref("v1"))
	if os.Geteuid() != 0 || !sandbox.CanMakePIDNamespace() {
		sh.failsBecause("shop", shop, "the node must be root")
		sh.runsAndPrints("plain", "command: echo still works", "still works")
		return
	}

	sh.runsAndPrints("shop", shop+`, count: 3, cpu: 3, secrets: [{name: wrong, file: s}],
  command: 'test ! -e /old -a ! -e /usr/bin && echo 3 >> /version && echo $(cat /version s) $FROM_IMAGE $PWD; sleep 1'`, "23 shop:wrong yes /cellstone-task")
	if r.blobs.Load() != 3 {
		t.Errorf("three nodes fetched %d blobs from the registry, and the image has 3", r.blobs.Load())
	}
	pinned := sh.ok("job", "status", "shop").object()["spec"].(object)["image"].(string)
	if digest, _ := image.Digest(); pinned != r.ref("v1")+"@"+digest.String() {
		t.Errorf("the job's image is %s", pinned)
	}

	sh.subtest("bad images", func(sh shell) {
		for fields, reason := range map[string]string{
			"image_login: login, image: '" + r.ref("none") + "'":                                 "no such image",
			"image_login: login, image: '" + r.ref("v1@sha256:") + strings.Repeat("0", 64) + "'": "no such image",
			"image_login: login, image: '" + r.ref("foreign") + "'":                              "it is for linux/s390x",
			"image_login: wrong, image: '" + pinned + "'":                                        "refuses the login", // Though it is cached.
			"image_login: none, image: '" + pinned + "'":                                         "no secret named none",
			shop + ", command: [nothing]":                                                        "not found",
		} {
			sh.failsBecause("shop", fields, reason)
		}
	})
	sh.subtest("a layout", func(sh shell) {
		sh.ok("job", "run", "--name=local", "--image="+sh.layoutOf(image), "--retries=0", "--wait")
		sh.ok("job", "logs", "local").has(`{"lines": [{"text": "its own command"}]}`)
	})
	sh.subtest("it has what other runtimes give", func(sh shell) { sh.runLikeOtherRuntimes(image) })
	sh.subtest("its memory is limited", func(sh shell) {
		sh.failsBecause("shop", shop+", memory: 16MiB, command: 'x=x; while :; do x=$x$x; done'", "memory")
	})
	sh.subtest("a node dies while the registry is down", func(sh shell) {
		r.Close()
		sh.ok("job", "run", "--name=shop", "--service", "--image="+pinned, "--image-login=login", "--wait", "--", "sleep", "1000")
		task := sh.ok("job", "status", "shop").list("tasks")[0]
		first := proc.Of(int(task["pid"].(float64)))
		sh.ok("dev", "kill", task["node"].(string))
		sh.awaitJob("shop", object{"tasks": []any{object{"runs": 2.0, "healthy": true, "failures": 0.0}}})
		if !first.Exited() {
			sh.t.Error("the first container runs beside the second")
		}
		sh.ok("job", "stop", "shop").has(`{"state": "stopped"}`)
	})
	sh.expectHidden("shop:" + registryPassword)
}

// layoutOf writes an image where tasks can read it, and returns its reference.
func (sh shell) layoutOf(image v1.Image) string {
	dir, err := layout.Write(scratch(sh.t), empty.Index)
	sh.must(err)
	sh.must(dir.AppendImage(image))
	sh.must(exec.Command("chmod", "-R", "a+rX", string(dir)).Run())
	return "oci:" + string(dir)
}

func (sh shell) runLikeOtherRuntimes(base v1.Image) {
	top, err := testimage.New(runtime.GOARCH, v1.Config{}, testimage.Files{"work/own": []byte("its own\n"), "etc/passwd": []byte("root:x:0:0::/:")})
	sh.must(err)
	layers, err := top.Layers()
	sh.must(err)
	image, err := mutate.AppendLayers(base, layers...)
	sh.must(err)
	image, err = mutate.Config(image, v1.Config{
		WorkingDir: "/srv/new", StopSignal: "SIGUSR1", Entrypoint: []string{"/bin/sh", "-c", `echo "given $@."`, "sh"}, Cmd: []string{"its own"},
	})
	sh.must(err)
	ref := sh.layoutOf(image)

	sh.runsAndPrints("files", "image: '"+ref+"', command: 'echo written > file && echo $(cat /work/own file)'", "its own written")
	sh.runsAndPrints("args", "image: '"+ref+"', args: [-l, 'a, b']", "given -l a, b.")
	sh.ok("job", "run", "--name=flags", "--image="+ref, "--arg=-l", "--arg=a,b", "--wait")
	sh.ok("job", "logs", "flags").says("given -l a,b.")
	sh.runsAndPrints("user", "image: '"+ref+"', command: 'cat /etc/passwd'", "cellstone-task:x:")
	const readsLimits = `memory: 256MiB, command: 'while IFS=: read a b group; do
  cat /sys/fs/cgroup$group/memory.max /sys/fs/cgroup/memory$group/memory.limit_in_bytes; done < /proc/self/cgroup; true'`
	const limit = "268435456"
	sh.runsAndPrints("plain", readsLimits, "")
	if strings.Contains(sh.text("job", "logs", "plain").stdout, limit) { // Some machines give tasks no cgroups.
		sh.runsAndPrints("limits", "image: '"+ref+"', "+readsLimits, limit)
	}

	const drains = `trap 'kill -0 $! && echo its child was left to it; kill $!; exit' USR1; sleep 1000 & echo ready; wait`
	sh.ok("job", "run", "--name=drains", "--service", "--image="+ref, "--wait", "--", "sh", "-c", drains)
	sh.eventually("it has set its trap", func() bool { return strings.Contains(sh.text("job", "logs", "drains").stdout, "ready") })
	sh.ok("job", "stop", "drains")
	sh.ok("job", "logs", "drains").says("its child was left to it")
}
