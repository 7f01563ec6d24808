package fetch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A rig has a cache of 100 bytes, and a server whose files hold their own names.
type rig struct {
	*Cache
	t        *testing.T
	url      string
	requests atomic.Int64
	failures atomic.Int64 // Yet to come.
	full     error
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if r.requests.Add(1); r.failures.Add(-1) >= 0 {
			w.Header().Set("Content-Length", "99") // And the connection breaks.
		}
		fmt.Fprint(w, req.URL.Path[1:])
	}))
	t.Cleanup(server.Close)
	r.url, r.Cache = server.URL, Open(Config{Dir: t.TempDir(), Size: 100, Room: func() error { return r.full }})
	return r
}

func (r *rig) file(content string) job.File {
	return job.File{Source: r.url + "/" + content, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), To: "file"}
}

func (r *rig) place(file job.File) (string, error) {
	work, _ := os.OpenRoot(r.t.TempDir())
	defer work.Close()
	err := r.Place(r.t.Context(), file, work, new(atomic.Int64))
	content, _ := work.ReadFile("file")
	return string(content), err
}

func (r *rig) expect(content string, requests int64) {
	r.t.Helper()
	r.requests.Store(0)
	if got, err := r.place(r.file(content)); got != content || err != nil || r.requests.Load() != requests {
		r.t.Errorf("got %q, %v after %d requests; want %q after %d", got, err, r.requests.Load(), content, requests)
	}
}

func TestTheCacheKeepsWhatWasUsedLast(t *testing.T) {
	r := newRig(t)
	a, b, c := strings.Repeat("a", 40), strings.Repeat("b", 40), strings.Repeat("c", 40)
	for i, content := range []string{a, b} {
		r.expect(content, 1)
		os.Chtimes(r.path(r.file(content)), time.Time{}, time.Unix(int64(i+1), 0))
	}
	r.expect(a, 0)
	r.expect(c, 1)
	r.expect(a, 0)
	r.expect(b, 1)
}

func TestAChecksumAloneGetsNoJobTheFileOfAnother(t *testing.T) {
	r := newRig(t)
	r.expect("secret", 1)
	guess := r.file("secret")
	guess.Source = r.url + "/something-else"
	if got, err := r.place(guess); got != "" || !IsSources(err) {
		t.Errorf("a job that does not know the source got %q, %v", got, err)
	}
	r.expect("secret", 0)
}

func TestADamagedCopyIsFetchedAgain(t *testing.T) {
	r := newRig(t)
	r.expect("good", 1)
	os.WriteFile(r.path(r.file("good")), []byte("rotten and long"), 0o600)
	r.expect("good", 1)
}

func TestABrokenDownloadIsTriedAgain(t *testing.T) {
	r := newRig(t)
	r.failures.Store(1)
	r.expect("good", 2)
}

func TestBlame(t *testing.T) {
	r := newRig(t)
	if _, err := r.place(r.file(strings.Repeat("x", 101))); !IsSources(err) || !strings.Contains(err.Error(), "larger than") {
		t.Errorf("too large: %v", err)
	}
	escape := r.file("good")
	escape.To = "../file"
	if _, err := r.place(escape); err == nil {
		t.Error("a file got out of its work folder")
	}
	r.full = errors.New("full")
	if _, err := r.place(r.file("other")); !errors.Is(err, r.full) || IsSources(err) {
		t.Errorf("a full disk: %v", err)
	}
	if halves, _ := filepath.Glob(r.config.Dir + "/*.part"); len(halves) > 0 {
		t.Errorf("%q are left", halves)
	}
}

func TestARedirectIsNotToldTheSignedURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == "/signed" {
			http.Redirect(w, req, "/file", http.StatusFound)
			return
		}
		fmt.Fprint(w, "content"+req.Referer())
	}))
	defer server.Close()
	r := newRig(t)
	file := r.file("content")
	file.Source = server.URL + "/signed?signature=secret"
	if got, err := r.place(file); got != "content" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
