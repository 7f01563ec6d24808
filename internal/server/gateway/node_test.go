package gateway_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/lab/testcell"
)

func TestAnyNodeServesTheSameRequestOnce(t *testing.T) {
	for i, addr := range testcell.New(t).Addrs {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		resp := new(pb.AddResponse)
		err = conn.Invoke(t.Context(), cellstonev1connect.StoreServiceAddProcedure, &pb.AddRequest{Key: "k", By: 5, RequestId: "r"}, resp)
		if err != nil || !resp.Applied || resp.Value != 5 || resp.Duplicate != (i > 0) {
			t.Errorf("gRPC at node %d: got %v, %v", i, resp, err)
		}
		if _, got := (&listener{url: "http://" + addr}).post(t, "Get", `{"key":"k"}`); got["value"] != "5" {
			t.Errorf("JSON at node %d: got %v", i, got)
		}
	}
}
