package gateway_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/server/gateway"
)

// postZipped sends a transaction with gzip.
func (d *listener) postZipped(t *testing.T, contentType, message string) *http.Response {
	var body bytes.Buffer
	zipper := gzip.NewWriter(&body)
	io.WriteString(zipper, message)
	zipper.Close()
	req, _ := http.NewRequest(http.MethodPost, d.url+"/cellstone.v1.StoreService/Txn", &body)
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Content-Encoding", "gzip")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	return resp
}

func TestAMessageOfCountlessEmptyOpsIsRefusedBeforeItIsDecoded(t *testing.T) {
	d := openListener(t, kv.Result{})
	for contentType, message := range map[string]string{
		"application/proto": strings.Repeat("\x2a\x00", 1<<20),
		"application/json":  `{"ops":[` + strings.Repeat("{},", 1<<19) + `{}]}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		resp := d.postZipped(t, contentType, message)
		runtime.ReadMemStats(&after)
		if objects := after.Mallocs - before.Mallocs; resp.StatusCode != http.StatusBadRequest || objects > 100_000 {
			t.Errorf("%s got %s, and made %d objects", contentType, resp.Status, objects)
		}
	}
}

func TestACompressedMessageIsChargedForWhatItInflatesTo(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{}}})
	d.budget.Open("").Charge(gateway.MaxHeld - 512<<10)
	for size, want := range map[int]int{1 << 20: http.StatusConflict, 100: http.StatusOK} {
		message := `{"ops":[{"put":{"key":"k","value":"` + strings.Repeat("v", size) + `"}}]}`
		if resp := d.postZipped(t, "application/json", message); resp.StatusCode != want {
			t.Errorf("with 512 KiB free, a value of %d bytes got %s", size, resp.Status)
		}
	}
}

func TestAReplyThatDoesNotFitIsRefusedUnlessItsCallWrote(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Found: true, Value: make([]byte, 100<<10)}}})
	d.budget.Open("").Charge(gateway.MaxHeld - 512<<10) // The value would fit, but not as JSON.
	for request, want := range map[string]string{
		`{"ops":[{"get":{"key":"k"}}]}`:                         "refused",
		`{"ops":[{"add":{"key":"k","by":1}}],"request_id":"r"}`: "unknown",
	} {
		resp, _ := d.post(t, "Txn", request)
		if got := resp.Header.Get("Cellstone-Outcome"); got != want || resp.Header.Get("Cellstone-Code") != "overloaded" {
			t.Errorf("%s got %s, with %v", request, resp.Status, resp.Header)
		}
	}
}

func TestAnAppliedWriteWhoseReplyDoesNotFitNamesItsRequestID(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{Found: true, Value: make([]byte, 100<<10)}}})
	d.budget.Open("").Charge(gateway.MaxHeld - 512<<10)
	resp, _ := d.post(t, "Txn", `{"ops":[{"add":{"key":"k","by":1}}]}`)
	if got, want := resp.Header.Get("Cellstone-Request-Id"), d.received()[0].ID.String(); got != want {
		t.Errorf("the request id is given as %q, want %q", got, want)
	}
}

func TestAFailureFitsInTheMetadataOfAnyGRPCLibrary(t *testing.T) {
	long := strings.Repeat("é", 10_000)
	d := openListener(t, kv.Result{Code: kv.TooOld, Detail: long})
	resp, body := d.post(t, "Add", `{"key":"k","by":1,"request_id":"`+long+`"}`)
	message, _ := body["message"].(string)
	if resp.Header.Get("Cellstone-Outcome") != "unknown" || !strings.Contains(message, "retry with") || 3*len(message) > 6<<10 {
		t.Errorf("got %v, with a message of %d bytes", resp.Header, len(message))
	}
}

func TestARepeatWhoseAnswerIsGoneSaysThatItWasApplied(t *testing.T) {
	d := openListener(t, kv.Result{Code: kv.TooOld, Duplicate: true})
	resp, _ := d.post(t, "Add", `{"key":"k","by":1,"request_id":"r"}`)
	if resp.Header.Get("Cellstone-Outcome") != "unknown" || resp.Header.Get("Cellstone-Code") != "already_applied" {
		t.Errorf("got %v", resp.Header)
	}
}

func TestOneCallersCallsLeaveRoomForAnothers(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{}}})
	for other := d.budget.Open("another token"); other.Take(gateway.CallCost); {
	}
	if resp, _ := d.post(t, "Put", `{"key": "k", "value": "`+strings.Repeat("v", 1<<20)+`"}`); resp.StatusCode != http.StatusOK {
		t.Errorf("got %s", resp.Status)
	}
}
