package access

// A Role is one thing that a token is good for.
type Role string

// The roles that name no table.
const (
	RoleLook  Role = "look" // Every role but RoleJoin includes it.
	RoleJobs  Role = "jobs"
	RoleAdmin Role = "admin" // It includes all the others, but RoleJoin.
	RoleJoin  Role = "join"  // It gets a new node its certificate, and nothing else.
)

// AllTables stands for every table, those made later too.
const AllTables = "*"

// Read returns the role that reads a table.
func Read(table string) Role { return Role("read:" + table) }

// Write returns the role that reads and writes a table.
func Write(table string) Role { return Role("write:" + table) }
