package node

import (
	"net/http"
	"sync"

	"github.com/cellstone/cellstone/internal/auth/auditlog"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/console"
	"github.com/cellstone/cellstone/internal/server/gateway"
	"github.com/cellstone/cellstone/internal/server/monitoring/health"
	"github.com/cellstone/cellstone/internal/server/monitoring/metrics"
)

// needs maps each pattern of http.ServeMux that is not a declared admin method to what its callers must be granted.
var needs = map[string]adminapi.Need{
	gateway.FeedPath:                             adminapi.NeedKnown,
	gateway.InventoryPath:                        adminapi.NeedKnown,
	gateway.StorePath:                            adminapi.NeedKnown, // The session behind these two asks about each table.
	"/grpc.reflection.v1.ServerReflection/":      adminapi.NeedKnown,
	"/grpc.reflection.v1alpha.ServerReflection/": adminapi.NeedKnown,

	health.LivePath:  adminapi.NeedAnyone,
	health.ReadyPath: adminapi.NeedAnyone,
	health.GRPCPath:  adminapi.NeedAnyone,

	metrics.Path:      adminapi.NeedLook,
	metrics.NodePath:  adminapi.NeedLook,
	metrics.FleetPath: adminapi.NeedLook,
	console.Path:      adminapi.NeedLook,
	console.FeedPath:  adminapi.NeedLook,
	console.JobPath:   adminapi.NeedJobs,

	"/debug/pprof/": adminapi.NeedAdmin,

	adminapi.PathPrefix + auditlog.NodePrefix: adminapi.NeedNode,
	adminapi.PathPrefix + "cell/":             adminapi.NeedNode,
	adminapi.PathPrefix + "greet":             adminapi.NeedNode,
	adminapi.PathPrefix + "latest-process":    adminapi.NeedNode,
	adminapi.PathPrefix + "probe":             adminapi.NeedNode,
}

// rules has a pattern for all that is served over HTTP. What it does not list is open to other nodes alone.
// It is built on first use, when every package has declared its methods.
var rules = sync.OnceValues(func() (*http.ServeMux, map[string]adminapi.Rule) {
	byPattern := map[string]adminapi.Rule{}
	for pattern, need := range needs {
		byPattern[pattern] = adminapi.Rule{Need: need}
	}
	for name, rule := range adminapi.Rules() {
		byPattern[adminapi.PathPrefix+name] = *rule
	}
	finder := http.NewServeMux() // It matches paths just as the mux behind the guard does.
	for pattern := range byPattern {
		finder.Handle(pattern, http.NotFoundHandler())
	}
	return finder, byPattern
})

// ruleFor returns the rule for a request, and whether any pattern names its path.
func ruleFor(r *http.Request) (rule adminapi.Rule, named bool) {
	finder, byPattern := rules()
	if gateway.Serves(r.URL.Path) { // The guard gives such a request straight to the gateway.
		return byPattern[gateway.StorePath], true
	}
	_, pattern := finder.Handler(r)
	if rule, named = byPattern[pattern]; !named {
		rule.Need = adminapi.NeedNode
	}
	return rule, named
}
