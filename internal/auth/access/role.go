package access

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Role is one thing that a token is good for.
type Role string

// The roles that name no table.
const (
	RoleLook   Role = "look" // Every role but RoleJoin includes it.
	RoleJobs   Role = "jobs"
	RoleBackup Role = "backup" // It makes backups, and so sees every key. It restores none.
	RoleAdmin  Role = "admin"  // It includes all the others, but RoleJoin.
	RoleJoin   Role = "join"   // It gets a new node its certificate, and nothing else.
)

// AllTables stands for every table, those made later too.
const AllTables = job.AllTables

const maxRoles, maxNameSize = 64, 64

// Read returns the role that reads a table.
func Read(table string) Role { return Role("read:" + table) }

// Write returns the role that reads and writes a table.
func Write(table string) Role { return Role("write:" + table) }

// These begin the roles that limit which jobs a token may run: RoleJobs for one team, and a pool that its jobs may use.
const (
	teamPrefix = "jobs:"
	poolPrefix = "pool:"
)

// InPool returns the role that limits a token's jobs to a pool, and to any others that it names.
func InPool(pool string) Role { return Role(poolPrefix + pool) }

// named returns what follows a prefix in some roles.
func named(roles []Role, prefix string) (names []string) {
	for _, role := range roles {
		if name, ok := strings.CutPrefix(string(role), prefix); ok {
			names = append(names, name)
		}
	}
	return names
}

// ParseRoles returns the roles of one token. The error is fit to show a user.
func ParseRoles(texts []string) (roles []Role, err error) {
	for _, text := range texts {
		verb, table, _ := strings.Cut(text, ":")
		onTable := (verb == "read" || verb == "write") && (table == AllTables || IsName(table))
		onTeam := verb+":" == teamPrefix && job.CheckTeam(table) == nil
		if verb+":" == poolPrefix {
			if err := job.CheckPool(table); err != nil {
				return nil, err
			}
		} else if !onTable && !onTeam && !slices.Contains([]Role{RoleLook, RoleJobs, RoleBackup, RoleAdmin, RoleJoin}, Role(text)) {
			return nil, fmt.Errorf("a role is read:TABLE, write:TABLE, look, jobs, jobs:TEAM, pool:POOL, backup, admin or join, and not %.80q", text)
		}
		roles = append(roles, Role(text))
	}
	switch roles = slices.Compact(slices.Sorted(slices.Values(roles))); {
	case len(roles) == 0 || len(roles) > maxRoles:
		return nil, fmt.Errorf("a token has 1 to %d roles, not %d", maxRoles, len(roles))
	case len(roles) > 1 && slices.Contains(roles, RoleJoin):
		return nil, fmt.Errorf("a token with the role %s has no other, since a client must not be able to become a node", RoleJoin)
	case len(named(roles, poolPrefix)) > 0 && (slices.Contains(roles, RoleAdmin) || !(Grant{Roles: roles}).May(adminapi.NeedJobs)):
		return nil, fmt.Errorf("a pool limits the role %s or %sTEAM, and never an admin", RoleJobs, teamPrefix)
	}
	return roles, nil
}

// IsNodeName reports whether some text is a CELL/NODE that the event log can show
// whole, so that whoever got a certificate for it can be named again.
func IsNodeName(text string) bool {
	return strings.Contains(text, "/") && len(text) <= 2*maxNameSize &&
		!strings.ContainsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
}

// IsName reports whether some text can name a token, a table or a job.
func IsName(text string) bool {
	return text != "" && len(text) <= maxNameSize && strings.Trim(strings.ToLower(text), "abcdefghijklmnopqrstuvwxyz0123456789._-@") == ""
}
