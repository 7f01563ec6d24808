package node

import (
	"net/http"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// NeedOf returns what the rules ask of a request, and whether any rule names its path.
func NeedOf(r *http.Request) (need adminapi.Need, named bool) {
	rule, named := ruleFor(r)
	return rule.Need, named
}

// MuxOf returns what is behind the guard of a node's HTTP server.
func MuxOf(server *http.Server) *http.ServeMux { return server.Handler.(guard).mux }
