package node

import (
	"net/http"

	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/auditlog"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/console"
	"github.com/cellstone/cellstone/internal/server/monitoring/health"
	"github.com/cellstone/cellstone/internal/server/monitoring/metrics"
)

const (
	gatewayPath = "/" + cellstonev1connect.StoreServiceName + "/"
	method      = adminapi.PathPrefix
)

// A rule says who may ask for a path, and whether the event log records it.
type rule struct {
	need   access.Need
	action auditlog.Action
}

func needs(need access.Need) rule { return rule{need: need} }

func (r rule) logged(as string) rule { r.action.Name = as; return r }

// begins is logged for a request whose work goes on after it has been answered.
func (r rule) begins(as string) rule {
	r.action.Name = as
	r.action.Begins = true
	return r
}

func (r rule) unless(harmless func([]byte) bool) rule { r.action.Harmless = harmless; return r }

var (
	dryRun   = auditlog.Unless(func(r adminapi.FailoverRequest) bool { return r.DryRun || r.Watch })
	watching = auditlog.Unless(func(r adminapi.CellRequest) bool { return r.Watch })
)

// rules has a pattern of http.ServeMux for all that is served over HTTP. What it
// does not list is open to other nodes alone.
var rules = map[string]rule{
	gatewayPath:                                  needs(access.Known), // The session behind it asks about each table.
	"/grpc.reflection.v1.ServerReflection/":      needs(access.Known),
	"/grpc.reflection.v1alpha.ServerReflection/": needs(access.Known),
	method + adminapi.MethodLookup:               needs(access.Known),

	health.LivePath:  needs(access.Anyone),
	health.ReadyPath: needs(access.Anyone),

	metrics.Path:      needs(access.Look),
	metrics.NodePath:  needs(access.Look),
	metrics.FleetPath: needs(access.Look),
	console.Path:      needs(access.Look),
	console.FeedPath:  needs(access.Look),
	console.JobPath:   needs(access.Jobs),

	method + "status":              needs(access.Look),
	method + "ranges":              needs(access.Look),
	method + "spans":               needs(access.Look),
	method + "tables":              needs(access.Look),
	method + "readiness":           needs(access.Look),
	method + "waits":               needs(access.Look),
	method + "usage":               needs(access.Look),
	method + "ping-directory":      needs(access.Look),
	method + "jobs":                needs(access.Look),
	method + "loan":                needs(access.Look),
	method + "loans":               needs(access.Look),
	method + adminapi.MethodEvents: needs(access.Look),

	method + "job-status":          needs(access.Jobs), // A spec may hold secrets.
	method + adminapi.MethodOutput: needs(access.Jobs),
	method + "submit-job":          needs(access.Jobs).begins("job run"),
	method + "stop-job":            needs(access.Jobs).begins("job stop"),
	method + "scale-job":           needs(access.Jobs).begins("job scale"),

	"/debug/pprof/":         needs(access.Admin),
	method + "salvage":      needs(access.Admin),
	method + "init":         needs(access.Admin).logged("cell init"),
	method + "create-table": needs(access.Admin).logged("table create"),
	method + "drain":        needs(access.Admin).begins("node drain"),
	method + "remove":       needs(access.Admin).logged("node remove"),
	method + "trust":        needs(access.Admin).logged("node trust"),
	method + "maintain":     needs(access.Admin).logged("maintenance"),
	method + "failover":     needs(access.Admin).logged("cell failover").unless(dryRun),
	method + "drain-cell":   needs(access.Admin).begins("cell drain").unless(watching),
	method + "failback":     needs(access.Admin).begins("cell failback").unless(watching),
	method + "forget":       needs(access.Admin).logged("cell forget"),
	method + "vouch":        needs(access.Admin).logged("cell vouch"),
	method + "create-loan":  needs(access.Admin).begins("loan create"),
	method + "return-loan":  needs(access.Admin).begins("loan return"),

	method + backup.MethodLayout:        needs(access.Admin),
	method + backup.MethodStep:          needs(access.Admin),
	method + backup.MethodBegin:         needs(access.Admin).begins("backup create"),
	method + backup.MethodEnd:           needs(access.Admin).logged("backup created"),
	method + adminapi.MethodCheckTables: needs(access.Admin),
	method + backup.MethodBeginRestore:  needs(access.Admin).begins("backup restore"),
	method + backup.MethodEndRestore:    needs(access.Admin).logged("backup restored"),

	method + adminapi.MethodTokens:      needs(access.Admin),
	method + adminapi.MethodCreateToken: needs(access.Admin).logged("token create"),
	method + adminapi.MethodRevokeToken: needs(access.Admin).logged("token revoke"),
	method + adminapi.MethodRevokeTasks: needs(access.Admin).logged("token revoke --job"),
	method + adminapi.MethodRevokeNode:  needs(access.Admin).logged("token revoke --node"),
	method + credentials.MethodCertify:  needs(access.Join).logged("node join"),

	method + credentials.MethodTell: needs(access.Node),
	method + auditlog.NodePrefix:    needs(access.Node),
	method + "cell/":                needs(access.Node),
	method + "greet":                needs(access.Node),
	method + "latest-process":       needs(access.Node),
	method + "probe":                needs(access.Node),
	method + methodNudge:            needs(access.Node),
}

// ruleFinder matches paths just as the mux behind it does.
var ruleFinder = func() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern := range rules {
		mux.Handle(pattern, http.NotFoundHandler())
	}
	return mux
}()

func ruleFor(r *http.Request) rule {
	if _, pattern := ruleFinder.Handler(r); rules[pattern].need != "" {
		return rules[pattern]
	}
	return needs(access.Node)
}
