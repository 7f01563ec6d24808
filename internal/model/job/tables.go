package job

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/percell"
)

// AllTables stands for every table in a TableAccess, including tables that are created later.
const AllTables = "*"

// maxTables bounds the names in a TableAccess. It equals the limit on a token's roles, and it keeps a task's token,
// which lists the names, well within the 16 KiB that a node reads before it has authenticated a connection.
const maxTables = 64

var tableName = regexp.MustCompile(`^(\*|[A-Za-z0-9._@-]{1,64})$`)

// A TableAccess lists the tables that somebody may use. The zero TableAccess allows nothing.
type TableAccess struct {
	Read  List[string] `json:"read,omitempty"`
	Write List[string] `json:"write,omitempty"` // These may be read too, because a conditional write reveals as much.
}

// MayRead reports whether the table may be read.
func (a TableAccess) MayRead(table string) bool {
	return a.MayWrite(table) || covers(a.Read, table)
}

// MayWrite reports whether the table may be written.
func (a TableAccess) MayWrite(table string) bool {
	return covers(a.Write, table)
}

// covers reports whether one of some names stands for a table. That of an inventory or of a per-cell table stands for all its tables.
func covers(names []string, table string) bool {
	if owner, _, ok := inventory.SplitTableName(table); ok {
		table = owner
	}
	return slices.ContainsFunc(names, func(name string) bool { return name == AllTables || percell.Covers(name, table) })
}

// Lacks returns the rights that wanted has and a does not, written as roles, such as "write:orders".
func (a TableAccess) Lacks(wanted TableAccess) []string {
	var roles []string
	for _, table := range wanted.Read {
		if !a.MayRead(table) {
			roles = append(roles, "read:"+table)
		}
	}
	for _, table := range wanted.Write {
		if !a.MayWrite(table) {
			roles = append(roles, "write:"+table)
		}
	}
	return roles
}

// Covers reports whether a allows everything that other allows.
func (a TableAccess) Covers(other TableAccess) bool { return len(a.Lacks(other)) == 0 }

// Roles returns the rights written as roles, such as "write:orders".
func (a TableAccess) Roles() []string { return TableAccess{}.Lacks(a) }

func (a TableAccess) validate() error {
	return cmp.Or(
		require(len(a.Read)+len(a.Write) <= maxTables, "tables", "a job names at most %d", maxTables),
		validateTableNames("tables.read", a.Read),
		validateTableNames("tables.write", a.Write))
}

func validateTableNames(field string, names []string) error {
	for _, name := range names {
		if !tableName.MatchString(name) {
			return require(false, field, "it lists the names of tables, or %q for all; %.80q is neither", AllTables, name)
		}
	}
	return nil
}

// A Delegation is what a job's submitter has passed on to the job's tasks. The node that accepts a submission makes
// it from the token that it has just checked, so a submitter cannot write its own.
type Delegation struct {
	Submitter string `json:"submitter,omitempty"` // The name of the submitter's token.

	// TokenHash identifies the submitter's token in the keyring. The tasks' tokens are accepted only while that token
	// is. It is empty if the submitter used a credential that cannot be revoked, which exists only without TLS.
	TokenHash string `json:"token_hash,omitempty"`

	// Admin says that the submitter is one. It is set only for a job that uses secrets.
	Admin bool `json:"admin,omitempty"`

	// Tables is what the tasks may do. It never exceeds the submitter's own rights, or the Tables of the job's file.
	Tables TableAccess `json:"tables,omitzero"`

	// Untrusted is set unless the submitter is an admin, who could get a node's certificate anyway. The tasks then run on
	// no node whose Fitness is TrustedOnly.
	Untrusted bool `json:"untrusted,omitempty"`

	// Team is the job's. It tells a node who may read the tasks' output.
	Team string `json:"team,omitempty"`

	// OwnPool is set for a preemptible job whose submitter may use no other.
	OwnPool bool `json:"own_pool,omitempty"`
}
