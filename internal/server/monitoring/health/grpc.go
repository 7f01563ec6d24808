package health

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
)

const (
	// GRPCPath is where gRPC's standard health service is. Its Watch is answered UNIMPLEMENTED, which clients take
	// for healthy, because it would let a stranger hold a stream open for ever.
	GRPCPath = "/" + grpchealth.HealthV1ServiceName + "/"

	// maxRequestSize has room for the name of a service.
	maxRequestSize = 1 << 10
)

// services has the checks for each name that a caller may ask about. The empty name stands for the whole server.
var services = map[string][]check{
	"": ready, cellstonev1connect.StoreServiceName: ready, cellstonev1connect.InventoryServiceName: ready, "liveness": live,
}

func (p *patient) grpcHandler() http.Handler {
	noGzip := connect.WithCompression("gzip", nil, nil) // Its buffers are far larger than a stranger's request may cost.
	_, handler := grpchealth.NewHandler(p, noGzip)
	return http.MaxBytesHandler(handler, maxRequestSize)
}

// Check implements grpchealth.Checker.
func (p *patient) Check(_ context.Context, req *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	checks, known := services[req.Service]
	if !known {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no service %q", req.Service))
	}
	vitals := p.latest()
	if slices.ContainsFunc(checks, func(c check) bool { return c.fails(vitals) }) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
