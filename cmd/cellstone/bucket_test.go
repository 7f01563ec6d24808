//go:build e2e

package main

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// An s3Server listens on loopback, and has the bucket "backups".
type s3Server struct {
	*httptest.Server
	meddle atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]
}

func startS3(t *testing.T) *s3Server {
	objects := s3mem.New()
	if err := objects.CreateBucket("backups"); err != nil {
		t.Fatal(err)
	}
	s, honest := new(s3Server), gofakes3.New(objects).Server()
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if meddle := s.meddle.Load(); meddle != nil {
			(*meddle)(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(s.Close)
	return s
}

func (s *s3Server) env() []string {
	return []string{"AWS_ENDPOINT_URL_S3=" + s.URL, "AWS_REGION=here", "AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret"}
}

// lists reports whether the bucket has an object or an unfinished upload under a path.
func (s *s3Server) lists(sh shell, path string) (found bool) {
	for _, query := range []string{"list-type=2", "uploads"} {
		resp, err := http.Get(s.URL + "/backups?" + query)
		sh.must(err)
		listing, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		found = found || bytes.Contains(listing, []byte("<Key>"+path+"/"))
	}
	return found
}

// A shortReply breaks its connection after so many bytes.
type shortReply struct {
	http.ResponseWriter
	left int
}

func (w *shortReply) Write(b []byte) (int, error) {
	if w.left -= len(b); w.left < 0 {
		w.ResponseWriter.Write(b[:len(b)+w.left])
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(b)
}

// The large rows share a tag, so their file has two pieces.
const bulkyRows = 10

func bulkyRow(i int) (key string, value []byte) {
	value = make([]byte, kv.MaxValueSize)
	rand.NewChaCha8([32]byte{0, 0, byte(i + 1)}).Read(value)
	return fmt.Sprint("{large}", i), value
}

func TestNodesBackUpToABucketAndOneTableComesBack(t *testing.T) {
	s3 := startS3(t)
	sh := smallFleet(t, "--cells=1").withEnv(s3.env()...) // The nodes have no credentials.
	sh.addBallast()
	live := sh.table("default")
	for i := range bulkyRows {
		key, value := bulkyRow(i)
		_, err := live.Put(t.Context(), key, value)
		sh.must(err)
	}
	sh.ok("table", "create", "empty")
	sh.ok("put", "order", "paid")

	sh.subtest("refusals", func(sh shell) { sh.refuseBuckets(s3) })

	// The first uploads break halfway, and a node dies during one.
	var uploads, fromCommand atomic.Int64
	kill := sync.OnceFunc(func() { sh.fleet().Kill(sh.ok("locate", "{large}0").field("leader")) })
	s3.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		switch {
		case r.Header.Get("Authorization") != "":
			fromCommand.Add(r.ContentLength)
		case uploads.Add(1) <= 3:
			io.CopyN(io.Discard, r.Body, r.ContentLength/2)
			kill()
			panic(http.ErrAbortHandler)
		}
		honest.ServeHTTP(&shortReply{w, 3 << 20}, r)
	}))
	sh.ok("backup", "create", "s3://backups/monday").has(`{"keys": %d}`, ballastKeys+bulkyRows+1)
	if uploads.Load() < 5 || fromCommand.Load() > 64<<10 {
		t.Errorf("nodes made %d uploads, and the command sent %d bytes", uploads.Load(), fromCommand.Load())
	}
	sh.run("backup", "create", "s3://backups/monday/").fails(2, "folder_not_empty")
	sh.ok("backup", "verify", "s3://backups/monday") // Its downloads break too.
	sh.ok("dev", "up", "--detach")

	sh.ok("put", "order", "overwritten")
	restore := []string{"backup", "restore", "s3://backups/monday"}
	sh.run(append(restore, "--table=default")...).fails(3, "table_not_empty")
	sh.run(append(restore, "--table=empty", "--as=default")...).fails(3, "table_not_empty")
	sh.run(append(restore, "--table=none")...).fails(1, "unknown_table")
	sh.run(append(restore, "--table=default", "--as=a name")...).exits(2)
	sh.run(append(restore, "--as=old")...).exits(2)
	sh.ok(append(restore, "--table=default", "--as=old")...).has(`{"created": [{"name": "old"}]}`)
	sh.ok("get", "order").has(`{"value": "overwritten"}`)
	sh.ok("get", "order", "--table=old").has(`{"value": "paid"}`)
	old := sh.table("old")
	for i := range bulkyRows {
		key, value := bulkyRow(i)
		if got, err := old.Get(t.Context(), key); err != nil || !bytes.Equal(got.Value, value) {
			t.Errorf("%s has %d other bytes (%v)", key, len(got.Value), err)
		}
	}
	sh.ok("backup", "abandon").has(`{"abandoned": false}`)
}

func (sh shell) refuseBuckets(s3 *s3Server) {
	sh.withEnv("AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull).run("backup", "create", "s3://backups/x").exits(2).says("no credentials")
	sh.run("backup", "create", "s3://").exits(2)
	sh.run("backup", "create", "s3://missing/x").fails(2, "storage_failed")
	sh.run("backup", "verify", "s3://backups/x").fails(1, "not_found")

	s3.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Query().Get("partNumber") == "2" {
			io.Copy(io.Discard, r.Body)
			http.Error(w, "<Error><Message>over quota</Message></Error>", http.StatusForbidden)
			return
		}
		honest.ServeHTTP(w, r)
	}))
	refused := sh.run("backup", "create", "s3://backups/x").fails(3, "storage_failed").says("over quota")
	if s3.lists(sh, "x") || strings.Contains(refused.String(), "Signature") {
		sh.t.Errorf("a backup that failed left something behind, or showed a signed URL: %v", refused)
	}
}

// A repeat of an unfinished restore skips the check for keys, so its table must not become another meanwhile.
func TestAnUnfinishedRestoreNeverFillsALaterTableOfTheSameName(t *testing.T) {
	t.Run("a lone cell", func(t *testing.T) { dropDuringRestore(t, "--cells=1") })
	t.Run("a fleet", func(t *testing.T) { dropDuringRestore(t, "--cells=2") })
}

func dropDuringRestore(t *testing.T, shape string) {
	s3 := startS3(t)
	sh := smallFleet(t, shape).withEnv(s3.env()...)
	sh.ok("put", "order", "paid")
	sh.ok("backup", "create", "s3://backups/monday")
	var verified sync.Map
	s3.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if _, again := verified.LoadOrStore(r.URL.Path, true); again && strings.Contains(r.URL.Path, "/rows/") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		honest.ServeHTTP(w, r)
	}))
	restore := []string{"backup", "restore", "s3://backups/monday", "--table=default", "--as=copy"}
	sh.run(restore...).fails(4, "interrupted")
	s3.meddle.Store(nil)

	sh.ok("table", "create", "other")
	sh.ok("table", "drop", "other", "--yes")
	sh.run("table", "drop", "copy", "--yes").fails(3, "restore_unfinished")
	sh.ok("backup", "abandon")
	sh.ok("table", "drop", "copy", "--yes")
	sh.ok("table", "create", "copy")
	sh.ok("put", "live", "data", "--table=copy")
	sh.run(restore...).fails(3, "table_not_empty")
	sh.ok("backup", "create", "s3://backups/tuesday").has(`{"keys": 2}`) // It leaves the dropped tables out.
}
