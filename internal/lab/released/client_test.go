//go:build e2e

package released

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"reflect"
	"regexp"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// The released client hangs up on an answer with a flag or a code beyond these.
const (
	releasedResultFlags = 1<<10 - 1
	releasedCodes       = 21
)

func TestNoCodeIsNewToTheReleasedClient(t *testing.T) {
	if kv.Codes != releasedCodes || kv.Forbidden != releasedCodes-1 {
		t.Error("the codes have changed; a client of version 11 must get only the released ones, so say what is new in the Detail")
	}
}

// errLagUnknown is for an answer that is otherwise right. A range that has just restarted gives it until its standby has pulled.
var errLagUnknown = errors.New("the standby's lag is unknown")

// replay sends each frame of the released client to today's nodes, until one answers as the released nodes did.
func replay(t *testing.T, fleet *localfleet.Fleet, frames []Exchange) {
	addrs, err := fleet.Addrs()
	if err != nil || len(frames) < 20 {
		t.Fatalf("there are %d frames, and the error is %v", len(frames), err)
	}
	ctx := patient(t)
	for _, e := range frames {
		for attempt, answered := 0, false; ; attempt++ {
			final, err := exchange(addrs[attempt%len(addrs)], e, answered)
			answered = answered || errors.Is(err, errLagUnknown)
			if err == nil {
				break
			}
			if final || ctx.Err() != nil {
				t.Fatalf("%s: %v", e.What, err)
			}
			time.Sleep(time.Duration(attempt/len(addrs)) * time.Millisecond)
		}
	}
}

// exchange fails unless a node answers as recorded. The failure is final unless another node, or a later try, may do better.
// If the request has been answered before, this answer may be a duplicate.
func exchange(addr string, e Exchange, answered bool) (final bool, _ error) {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return true, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	conn.Write(e.Opening)
	switch kind, body, err := wire.ReadFrame(conn); {
	case err != nil:
		return true, err
	case kind != wire.KindWelcome:
		return !bytes.Contains(body, []byte(wire.RejectWrongNode)), fmt.Errorf("the hello got %s", body)
	}
	conn.Write(e.Sent)
	kind, got, err := wire.ReadFrame(conn)
	wantKind, want, _ := wire.ReadFrame(bytes.NewReader(e.Received))
	switch {
	case err != nil || kind != wantKind:
		return true, fmt.Errorf("got a frame of kind %d, %q, and the error %v", kind, got, err)
	case kind == wire.KindResults:
		return compareResults(got, want, answered)
	case kind == wire.KindRoutes && !(Check{Want: withoutNews(want)}).accepts(withoutNews(got)):
		return false, fmt.Errorf("got the routes %s, want %s", got, want)
	}
	return false, nil
}

var changingFields = regexp.MustCompile(`"(?:term|generation|revision|era)":\d+|"(?:leader|addr)":"[^"]*"|"addrs":\[[^]]*\]`)

// withoutNews blanks the values that differ between two runs of a fleet. It keeps each one's name and first byte, which
// tells its type.
func withoutNews(routes []byte) json.RawMessage {
	return changingFields.ReplaceAllFunc(routes, func(field []byte) []byte {
		name, value, _ := bytes.Cut(field, []byte(":"))
		blank := map[byte]string{'"': `""`, '[': "[]"}[value[0]]
		if blank == "" {
			blank = "0"
		}
		return fmt.Appendf(nil, "%s:%s", name, blank)
	})
}

func compareResults(gotBody, wantBody []byte, answered bool) (final bool, _ error) {
	reader := codec.NewReader(gotBody)
	reader.Uint() // The call.
	if flags := reader.Uint(); flags > releasedResultFlags {
		return true, fmt.Errorf("the answer has the flags %b", flags)
	}
	// If today's decoder reads the old bytes and its encoder gives them back, the old decoder reads what that encoder writes.
	wantCall, want := wire.ReadAnswer(codec.NewReader(wantBody))
	if again := wire.AppendAnswer(nil, wantCall, &want); !bytes.Equal(again, wantBody) {
		return true, fmt.Errorf("the released answer %x is now encoded as %x", wantBody, again)
	}
	reader = codec.NewReader(gotBody)
	call, got := wire.ReadAnswer(reader)
	if err := reader.Finish(); err != nil || call != wantCall {
		return true, fmt.Errorf("the answer is to call %d, with the error %v", call, err)
	}
	// The released nodes left out the value of a key whose condition failed, although their client reads it and its
	// documents promise it. The recorded client puts only this one.
	if want.Code == kv.ConditionFailed && want.Items[0].Found && want.Items[0].Value == nil {
		want.Items[0].Value = []byte("v")
	}
	want.Duplicate = want.Duplicate || answered && got.Duplicate
	lagUnknown := got.Lag < 0 && want.Lag > 0
	if lagUnknown {
		got.Lag = want.Lag
	}
	if !reflect.DeepEqual(withoutTimes(got), withoutTimes(want)) {
		outcome := got.Code.Outcome()
		return outcome == kv.Answered || outcome == kv.Invalid, fmt.Errorf("got %+v, want %+v", got, want)
	}
	if lagUnknown {
		return false, errLagUnknown
	}
	return false, nil
}

// withoutTimes keeps, of each time and version, only whether there is one.
func withoutTimes(r kv.Result) kv.Result {
	r.Clock, r.ClockSignature, r.Lag, r.Detail = min(r.Clock, 1), min(r.ClockSignature, 1), min(r.Lag, 1), ""
	r.Items = append([]kv.Item(nil), r.Items...)
	for i := range r.Items {
		item := &r.Items[i]
		item.Version, item.Expires = min(item.Version, 1), min(item.Expires, 1)
	}
	return r
}
