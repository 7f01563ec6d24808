package image

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestANewPasswordFetchesOnlyTheManifestAndAWrongOneGetsNothing(t *testing.T) {
	var blobs atomic.Int32
	source := serveImage(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		if _, password, _ := r.BasicAuth(); !strings.HasPrefix(password, "right") {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
			return true
		}
		if strings.Contains(r.URL.Path, "/blobs/") {
			blobs.Add(1)
		}
		return false
	})
	s, trees := openStore(t), map[string]bool{}
	for _, source.Login = range []string{"shop:right-1", "shop:right-2"} {
		image, _, err := s.Fetch(t.Context(), source)
		must(t, err)
		trees[image.Root] = true
	}
	if blobs.Load() != 2 || len(trees) != 1 {
		t.Errorf("an image of two blobs took %d downloads, and %d trees", blobs.Load(), len(trees))
	}
	for _, source.Login = range []string{"shop:wrong", ""} {
		if _, _, err := s.Fetch(t.Context(), source); err == nil || !strings.Contains(err.Error(), "refuses the login") {
			t.Errorf("with the login %q, got %v", source.Login, err)
		}
	}
}

func TestEachDownloadFromARegistryMayBreakOrStallOnce(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		var asked sync.Map
		source := serveImage(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) bool {
			if _, again := asked.LoadOrStore(r.URL.Path, true); again || r.URL.Path == "/v2/" {
				return false
			}
			answer := httptest.NewRecorder()
			honest.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			w.Header().Set("Content-Length", strconv.Itoa(answer.Body.Len()))
			w.Write(answer.Body.Next(answer.Body.Len() / 2))
			if w.(http.Flusher).Flush(); stalls {
				<-r.Context().Done()
			}
			panic(http.ErrAbortHandler)
		})
		s := openStore(t)
		if stalls {
			s.patience = time.Second
		}
		_, _, err := s.Fetch(t.Context(), source)
		must(t, err)
	}
}
