package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A meddler stands between a client and an honest S3 server.
type meddler func(w http.ResponseWriter, r *http.Request, honest http.Handler)

func setAWS(t *testing.T, settings ...string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	settings = append([]string{"AWS_CONFIG_FILE", os.DevNull, "AWS_SHARED_CREDENTIALS_FILE", os.DevNull}, settings...)
	for pair := range slices.Chunk(settings, 2) {
		t.Setenv(pair[0], pair[1])
	}
}

// startBucket serves an empty bucket on loopback.
func startBucket(t *testing.T, patience time.Duration, meddle meddler) *Bucket {
	objects := s3mem.New()
	must(t, objects.CreateBucket("backups"))
	honest := gofakes3.New(objects).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { meddle(w, r, honest) }))
	t.Cleanup(server.Close)
	setAWS(t, "AWS_ENDPOINT_URL", server.URL, "AWS_REGION", "here", "AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret")
	bucket, err := openBucket("s3://backups/monday", patience)
	must(t, err)
	return bucket
}

// An uploadingFleet is one node. Each of its tables has a row of random bytes at each of its first few positions.
type uploadingFleet struct {
	rows, size int
	unlisted   bool // The node refuses to upload.

	mu     sync.Mutex
	tables []string
	epoch  uint64
	remade int                             // How often the tables have been dropped and created again.
	onStep func(eval.Step) (losesCut bool) // It may change the fields above.
}

func (f *uploadingFleet) CallNode(ctx context.Context, _, _ string, request, reply any) (err error) {
	if f.unlisted {
		return adminapi.Errorf(adminapi.Refused, CodeStorageUnlisted, "the storage is not listed")
	}
	*reply.(*Piece), err = UploadPiece(ctx, f, request.(PieceRequest))
	return err
}

func (f *uploadingFleet) Call(_ context.Context, _ string, request, reply any) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch reply := reply.(type) {
	case *adminapi.Status:
		reply.Nodes = []adminapi.NodeStatus{{State: adminapi.Live}}
	case *Layout:
		for i, name := range f.tables {
			reply.Tables = append(reply.Tables, adminapi.TableSpec{Name: name})
			reply.Parts = append(reply.Parts, Part{Table: name, Bounds: keyspace.Whole(keyspace.TableID(i + 1 + 10*f.remade)), Epoch: f.epoch})
		}
	case *StepReply:
		step := request.(StepRequest).Step
		reply.Verdict, reply.Last = eval.Done, math.MaxUint64
		if at := step.Bounds.First; f.onStep != nil && f.onStep(step) {
			reply.Verdict = eval.Missed
		} else if step.Verb == eval.Read && int(at) < f.rows {
			row := eval.Keyed{Position: at, Key: []byte("key")}
			row.Value = make([]byte, f.size+int(at))
			rand.NewChaCha8([32]byte{byte(at)}).Read(row.Value)
			reply.Data, reply.Rows, reply.Next = eval.AppendBackedUp(nil, row), 1, &eval.Place{Position: at + 1}
		}
	}
	return nil
}

// backUp checks that a backup is made, is whole, and has each row once.
func (f *uploadingFleet) backUp(t *testing.T, store Store) {
	t.Helper()
	fast := quiet
	fast.Rate = 1 << 40
	_, err := Create(t.Context(), f, store, fast)
	must(t, err)
	m, err := Verify(t.Context(), store, quiet)
	must(t, err)
	if len(m.Tables) != len(f.tables) {
		t.Errorf("the backup has the tables %v, want %v", m.Tables, f.tables)
	}
	for _, table := range f.tables {
		next := 0
		must(t, m.ReadRows(t.Context(), store, table, func(row Row) {
			if next++; len(row.Value) != f.size+next-1 {
				t.Errorf("row %d of %s has %d bytes", next, table, len(row.Value))
			}
		}))
		if next != f.rows {
			t.Errorf("%s has %d rows, want %d", table, next, f.rows)
		}
	}
}

func smallUploads() *uploadingFleet {
	return &uploadingFleet{tables: []string{"orders"}, rows: 3, size: 1000}
}

func isPiece(r *http.Request) bool { return r.URL.Query().Has("partNumber") }

func TestTheCommandUploadsWhatTheNodesMayNot(t *testing.T) {
	f := smallUploads()
	f.unlisted = true
	f.backUp(t, startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) { honest.ServeHTTP(w, r) }))
}

// Each request takes effect, and then its answer is lost, cut short, or left hanging.
func TestAnyOneAnswerOfTheStorageMayBeLost(t *testing.T) {
	for _, fault := range []string{"lost", "cut short", "hanging"} {
		patience := stallPatience
		if fault == "hanging" {
			patience = 500 * time.Millisecond
		}
		for victim, reached := int32(1), true; reached; victim++ {
			var requests atomic.Int32
			t.Run(fmt.Sprint(fault, victim), func(t *testing.T) {
				smallUploads().backUp(t, startBucket(t, patience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
					if requests.Add(1) != victim || fault == "hanging" && isPiece(r) { // A node's patience is not the test's.
						honest.ServeHTTP(w, r)
						return
					}
					answer := httptest.NewRecorder()
					honest.ServeHTTP(answer, r)
					if body := answer.Body.Bytes(); fault != "lost" && len(body) > 1 {
						maps.Copy(w.Header(), answer.Header())
						w.Header().Set("Content-Length", fmt.Sprint(len(body)))
						w.WriteHeader(answer.Code)
						w.Write(body[:len(body)/2])
						w.(http.Flusher).Flush()
					}
					if fault == "hanging" {
						<-r.Context().Done()
					}
					panic(http.ErrAbortHandler)
				}))
			})
			reached = requests.Load() > victim
		}
	}
}

func TestWhateverIsDamagedOnItsWayIsSentAgain(t *testing.T) {
	var sent sync.Map
	smallUploads().backUp(t, startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if _, again := sent.LoadOrStore(r.Method+r.URL.Path, true); r.Method == http.MethodPut && !again {
			body, _ := io.ReadAll(r.Body)
			body[len(body)/2] ^= 1
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		honest.ServeHTTP(w, r)
	}))
}

func TestAllPiecesButTheLastHaveOneSize(t *testing.T) {
	sizes := make(chan int64, 100)
	f := &uploadingFleet{tables: []string{"photos"}, rows: 40, size: 500_000}
	f.backUp(t, startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if isPiece(r) {
			sizes <- r.ContentLength
		}
		honest.ServeHTTP(w, r)
	}))
	if len(sizes) != 3 {
		t.Fatalf("there are %d pieces", len(sizes))
	}
	if first, second, last := <-sizes, <-sizes, <-sizes; first != second || last > first {
		t.Errorf("the pieces have %d, %d and %d bytes", first, second, last)
	}
}

func TestPaddingHasAnySizeAndNoRows(t *testing.T) {
	for size := leastPadding; size < 3*leastPadding; size++ {
		in := bytes.NewReader(padding(size))
		if in.Len() != size {
			t.Errorf("padding of %d bytes has %d", size, in.Len())
		}
		for in.Len() > 0 {
			if b, err := readBlock(in); err != nil || len(b.rows) > 0 {
				t.Fatalf("padding of %d bytes reads as %v, %v", size, b, err)
			}
		}
	}
}

func TestAPieceThatIsRefusedForGoodIsSentOnce(t *testing.T) {
	var pieces atomic.Int32
	bucket := startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if isPiece(r) && pieces.Add(1) == 1 {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
			return
		}
		honest.ServeHTTP(w, r)
	})
	if _, err := Create(t.Context(), smallUploads(), bucket, quiet); !hasCode(err, CodeStorage) || pieces.Load() != 1 {
		t.Errorf("got %v after %d uploads", err, pieces.Load())
	}
}

func TestOfTwoBackupsThatFoundAPathEmptyOnlyOneHasIt(t *testing.T) {
	var lists atomic.Int32
	bothHaveListed := make(chan struct{})
	bucket := startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.Method == http.MethodPut {
			<-bothHaveListed
		}
		if honest.ServeHTTP(w, r); r.URL.Query().Has("list-type") && lists.Add(1) == 2 {
			close(bothHaveListed)
		}
	})
	other := make(chan error)
	go func() { other <- bucket.claim(t.Context()) }()
	if a, b := bucket.claim(t.Context()), <-other; (a == nil) == (b == nil) || !hasCode(cmp.Or(a, b), CodeFolderInUse) {
		t.Errorf("the claims ended with %v and %v", a, b)
	}
}

func TestABackupStartsAgainAfterAMoveOrADrop(t *testing.T) {
	drop := func(f *uploadingFleet) { f.tables = f.tables[:1] }
	for name, c := range map[string]struct {
		during eval.Verb
		change func(*uploadingFleet)
	}{
		"a move":               {eval.Read, func(f *uploadingFleet) { f.epoch++ }},
		"a drop":               {eval.Read, drop},
		"a drop after the cut": {eval.Await, drop},
		"a namesake":           {eval.Read, func(f *uploadingFleet) { f.remade++ }},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) { honest.ServeHTTP(w, r) })
			for _, store := range []Store{Folder(t.TempDir()), bucket} {
				f := smallUploads()
				f.tables = append(f.tables, "carts")
				f.onStep = func(s eval.Step) bool {
					if s.Verb != c.during || s.Bounds.Table != 2 {
						return false
					}
					c.change(f)
					f.onStep = nil
					return s.Verb == eval.Read
				}
				f.backUp(t, store)
			}
		})
	}
}
