package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/server/gateway"
)

func TestTheDeadlineGoesInAndTheTimeToRetryComesOut(t *testing.T) {
	d := openListener(t, kv.Result{Code: kv.Overloaded, RetryAfter: 90*time.Second + time.Millisecond})
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "cellstone-class", "batch"), 50*time.Second)
	defer cancel()
	var trailer metadata.MD
	err := d.grpc.Invoke(ctx, cellstonev1connect.StoreServiceAddProcedure, &pb.AddRequest{Key: "k", By: 1}, new(pb.AddResponse), grpc.Trailer(&trailer))
	if got := strings.Join(trailer.Get("cellstone-retry-after-ms"), ","); status.Code(err) != codes.Aborted || got != "90001" {
		t.Fatalf("got %v, and a time to retry of %q", err, got)
	}
	// The default timeout is 10 s. Only a machine that stalled for 40 s would leave less.
	if cmd := d.received()[0]; cmd.Timeout > 50*time.Second || cmd.Timeout < 11*time.Second || !cmd.Batch {
		t.Errorf("the node got %+v", cmd)
	}
	if resp, _ := d.post(t, "Add", `{"key": "k", "by": 1}`); resp.StatusCode != http.StatusConflict || resp.Header.Get("Retry-After") != "91" || d.received()[1].Batch {
		t.Errorf("got %s, with %v", resp.Status, resp.Header)
	}
}

func TestAFullRoomRefusesAndThenEmpties(t *testing.T) {
	d := openListener(t, kv.Result{Items: []kv.Item{{}}})
	otherCalls := d.budget.Open("") // Of the same caller.
	large := strings.Repeat("v", 1<<20)
	for _, free := range []int64{0, gateway.CallCost + 1000} {
		otherCalls.Charge(gateway.MaxHeld - free)
		if resp, _ := d.post(t, "Put", `{"key": "k", "value": "`+large[:2000]+`"}`); resp.Header.Get("Cellstone-Outcome") != "refused" || resp.Header.Get("Retry-After") != "1" {
			t.Errorf("with %d bytes free, JSON got %s, with %v", free, resp.Status, resp.Header)
		}
		err := d.grpc.Invoke(t.Context(), cellstonev1connect.StoreServicePutProcedure, &pb.PutRequest{Key: "k", Value: large}, new(pb.PutResponse))
		if status.Code(err) != codes.Aborted {
			t.Errorf("with %d bytes free, gRPC got %v", free, err)
		}
		otherCalls.Charge(free - gateway.MaxHeld)
	}
	if resp, _ := d.post(t, "Put", `{"key": "k", "value": "`+large+`"}`); resp.StatusCode != http.StatusOK || len(d.received()) != 1 {
		t.Errorf("got %s, and the node got %d commands", resp.Status, len(d.received()))
	}
	for deadline := time.Now().Add(time.Minute); d.budget.Held() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still held", d.budget.Held())
		}
	}
}
