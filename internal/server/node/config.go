package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/jobs/runner"
	"github.com/cellstone/cellstone/internal/model/bytesize"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/server/redis"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// ErrBadConfig is wrapped by every error that a person must put right, by
// changing a setting or the data folder.
var ErrBadConfig = errors.New("bad configuration")

// Config says who a node is and where it lives. Any other zero field stands
// for its default.
type Config struct {
	Name, Cell, Region, Domain, Pool string

	DataDir    string
	Listen     string
	Advertise  string
	DNSListen  string // Empty for no DNS.
	Join       []string
	Directory  []string // Empty for a cell that stands alone.
	FaultsFile string
	Logger     *slog.Logger

	BackupStorage []string // See adminserver.Config.

	MaxConnections int

	Silence               time.Duration
	StopTimeout           time.Duration
	RedisTimeout          time.Duration
	RetryWindow           time.Duration
	OwnIDWindow           time.Duration
	ConsistencyCheckEvery time.Duration
	StreamInterval        time.Duration

	LogSize      bytesize.Size
	Memory       bytesize.Size
	CacheSize    bytesize.Size
	MemTableSize bytesize.Size
	SnapshotRate bytesize.Size
	BackfillRate bytesize.Size
	MinFreeSpace bytesize.Size
	BacklogSize  bytesize.Size

	NodeBacklogSize bytesize.Size // Zero for a quarter of the disk.
	KeeperLogSize   bytesize.Size // Zero for a sixteenth.

	NoDiskReserve bool // Nothing is preallocated, so on a full disk every write waits.
	ExitHelper    bool // Start the process of package exithelper. It is for a node that is alone in its process.

	// NoPacedRounds starts a round of replication as soon as a request arrives, unless the node is overloaded. Callers that do not
	// wait for their answers then save up to 10 ms, or 4 on a machine that is nearly idle. It is off because the node then
	// fills its cores at any load: see journal/3300-paced-rounds.md. Turn it on where latency matters and cores are spare.
	NoPacedRounds bool

	Access credentials.Settings
	Policy placement.Policy
	Tasks  runner.Settings

	// ForProcess sets these.
	machine  string // See cell.Node.
	siblings int    // The other nodes of the machine.
}

func (c Config) withDefaults() Config {
	c.Cell = cmp.Or(c.Cell, "east-1")
	c.Region = cmp.Or(c.Region, "east")
	c.Pool = cmp.Or(c.Pool, cell.PoolCheckout)
	c.Listen = cmp.Or(c.Listen, "127.0.0.1:7400")
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Silence = cmp.Or(c.Silence, liveness.RoomSilence)
	c.StopTimeout = cmp.Or(c.StopTimeout, 2*time.Second)
	c.RedisTimeout = cmp.Or(c.RedisTimeout, redis.DefaultTimeout)
	c.RetryWindow = cmp.Or(c.RetryWindow, 10*time.Minute)
	c.OwnIDWindow = cmp.Or(c.OwnIDWindow, eval.DefaultOwnIDWindow)
	c.ConsistencyCheckEvery = cmp.Or(c.ConsistencyCheckEvery, 6*time.Hour)
	c.LogSize = cmp.Or(c.LogSize, 512<<20)
	c.Memory = cmp.Or(c.Memory, 2<<30)
	c.SnapshotRate = cmp.Or(c.SnapshotRate, 32<<20)
	c.MinFreeSpace = cmp.Or(c.MinFreeSpace, 512<<20)
	c.StreamInterval = cmp.Or(c.StreamInterval, 50*time.Millisecond)
	c.BacklogSize = cmp.Or(c.BacklogSize, 2<<30)
	return c
}

// AddFlags binds every setting but the token and the logger to a flag.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	*c = c.withDefaults()
	flags.StringVar(&c.Name, "name", c.Name, "the node's name, unique in the fleet (required)")
	flags.StringVar(&c.Cell, "cell", c.Cell, "the cell that it belongs to")
	flags.StringVar(&c.Region, "region", c.Region, "the cell's region")
	flags.StringVar(&c.Domain, "domain", c.Domain, "its rack or power domain (required)")
	flags.StringVar(&c.Pool, "pool", c.Pool, "who it works for: checkout or batch; only checkout nodes hold replicas")
	flags.StringVar(&c.DataDir, "data-dir", c.DataDir, "its data `folder` (required)")
	flags.StringVar(&c.Listen, "listen", c.Listen, "the host:port on which it serves everything")
	flags.StringVar(&c.Advertise, "advertise", c.Advertise, "the host:port at which others reach it (default: --listen)")
	flags.StringSliceVar(&c.Join, "join", c.Join, "the host:port of other nodes of the cell")
	flags.StringSliceVar(&c.Directory, "directory", c.Directory, "the host:port of the directory's nodes; without it, the cell stands alone")
	flags.StringSliceVar(&c.BackupStorage, "backup-storage", c.BackupStorage,
		"the `https://HOST` of each storage service to which the role backup may have it upload; an admin's backups need none")
	flags.StringVar(&c.FaultsFile, "faults-file", c.FaultsFile, "obey the injected faults in this `file` (for local fleets)")

	flags.IntVar(&c.MaxConnections, "max-connections", c.MaxConnections, "turn away clients beyond this many connections (default: half the limit on open files; at most three for each MiB of --memory); nodes and operators have a reserve")
	flags.DurationVar(&c.Silence, "silence", c.Silence, "how long a peer is silent before its ranges elect other leaders: less for a busy peer, and more with jitter; between regions, use 1s")
	flags.DurationVar(&c.StopTimeout, "stop-timeout", c.StopTimeout, "how long a planned stop waits to hand its leaderships over, then for gRPC and JSON calls to end, and then for Redis commands")
	flags.StringVar(&c.DNSListen, "dns-listen", "", "answer DNS questions about services at this `host:port`, with no token")
	flags.DurationVar(&c.RedisTimeout, "redis-timeout", c.RedisTimeout, "how long a Redis command may take from its arrival; keep it under the clients' own timeout, after which they send it again")
	flags.DurationVar(&c.RetryWindow, "retry-window", c.RetryWindow, "how long a request id gets its first answer")
	flags.DurationVar(&c.OwnIDWindow, "own-id-window", c.OwnIDWindow, "how long a caller's own request id is remembered, if that is longer than --retry-window")
	flags.DurationVar(&c.ConsistencyCheckEvery, "audit-every", c.ConsistencyCheckEvery, "how often a range's replicas compare their contents")
	flags.Var(&c.LogSize, "log-size", "how much log to keep; a replica that falls further behind needs a snapshot")
	flags.Var(&c.Memory, "memory", "how much memory the node keeps within, apart from its tasks; several --processes share it, and by default have this much each")
	flags.Var(&c.CacheSize, "cache-size", "the most memory for cached and recently written data (default: a third of --memory, or less if that is under 512MiB)")
	flags.Var(&c.MemTableSize, "memtable-size", "how much is written to the store between flushes (default: about a sixteenth of --memory, or less if that is under 512MiB)")
	flags.Var(&c.SnapshotRate, "snapshot-rate", "the most that it sends in snapshots each second")
	flags.Var(&c.MinFreeSpace, "min-free-space",
		"refuse writes when the disk has less free space than this; tasks must leave half as much again")
	flags.BoolVar(&c.NoDiskReserve, "no-disk-reserve", c.NoDiskReserve,
		"set no disk space aside, which saves about 95MiB; on a full disk the node then waits, and cannot vote or start")
	flags.BoolVar(&c.NoPacedRounds, "no-paced-rounds", c.NoPacedRounds,
		"replicate each request at once even when busy, which saves up to 10ms of latency and takes much more CPU")
	flags.DurationVar(&c.StreamInterval, "stream-interval", c.StreamInterval, "how often a standby asks a busy home for its writes")
	flags.Var(&c.BackfillRate, "backfill-rate",
		"the most that new standbys copy into the whole cell each second; give all its nodes the same (default: 64MiB for each checkout node)")
	flags.Var(&c.BacklogSize, "backlog-size", "how much a range keeps for its standby; one that falls further behind is backfilled again")
	flags.Var(&c.NodeBacklogSize, "node-backlog-size",
		"how much all the node's ranges together keep for their standbys; beyond it, the standbys that are furthest "+
			"behind are backfilled again (default: a quarter of the disk)")
	flags.Var(&c.KeeperLogSize, "keeper-log-size",
		"how much the keepers' logs that the node leads hold together; beyond it, the largest confirm no more writes (default: a sixteenth of the disk)")
	c.Access.AddFlags(flags)
	c.Policy.AddFlags(flags)
	c.Tasks.AddFlags(flags)
}

// inFleet reports whether the node's cell is one of many, or is their directory.
func (c Config) inFleet() bool { return len(c.Directory) > 0 || c.Cell == fleet.DirectoryCell }

func isNotOrigin(text string) bool {
	u, err := url.Parse(text)
	return err != nil || u.Host == "" || text != "https://"+u.Host && text != "http://"+u.Host
}

func (c Config) validate() error {
	host, _, err := net.SplitHostPort(cmp.Or(c.Advertise, c.Listen))
	switch {
	case c.Name == "" || c.Domain == "" || c.DataDir == "":
		return errors.New("a node needs --name, --domain and --data-dir")
	case c.Pool != cell.PoolCheckout && c.Pool != cell.PoolBatch:
		return fmt.Errorf("--pool is %s or %s, not %q", cell.PoolCheckout, cell.PoolBatch, c.Pool)
	case err != nil:
		return err
	case host == "" || net.ParseIP(host).IsUnspecified():
		return errors.New("a node that listens on every address needs --advertise, to say which one others should use")
	case slices.ContainsFunc(c.BackupStorage, isNotOrigin):
		return fmt.Errorf("each --backup-storage is https://HOST or http://HOST, with no path, unlike one of %q", c.BackupStorage)
	case c.Silence < 15*time.Millisecond:
		return fmt.Errorf("--silence is at least 15ms, not %v", c.Silence)
	case min(c.StopTimeout, c.RedisTimeout, c.RetryWindow, c.OwnIDWindow, c.ConsistencyCheckEvery, c.StreamInterval) < 0 || c.MaxConnections < 0:
		return errors.New("no duration or limit may be negative")
	case max(c.RetryWindow, c.OwnIDWindow) > 100_000*time.Hour:
		return errors.New("--retry-window and --own-id-window are at most 100000h")
	case c.Memory < 256<<20: // With less, the limits that must hold one largest request do not fit together.
		return errors.New("--memory is at least 256MiB")
	case c.MaxConnections > int(c.connectionMemory()/connectionCost):
		return fmt.Errorf("--max-connections is at most three for each MiB of --memory, which makes %d; raise --memory for more", c.connectionMemory()/connectionCost)
	case c.BackfillRate != 0 && c.BackfillRate < 64<<10:
		return errors.New("--backfill-rate is at least 64KiB")
	case c.BacklogSize < 1<<20: // Twice eval.BatchSize, so that no one entry that counts toward it can fill it.
		return errors.New("--backlog-size is at least 1MiB")
	case c.KeeperLogSize != 0 && c.KeeperLogSize < 1<<20:
		return errors.New("--keeper-log-size is at least 1MiB")
	case min(c.LogSize, c.memTableSize()) < 1<<20 || c.LogSize > 64<<30 || c.memTableSize() > 1<<30:
		return errors.New("--log-size is from 1MiB to 64GiB, and --memtable-size from 1MiB to 1GiB")
	}
	return c.Access.Validate()
}

// asWritten returns a listener's address with the host as the operator wrote it. If that
// was a name, clients will use the name, so the certificate must have it.
func asWritten(listen string, bound net.Addr) string {
	host, _, _ := net.SplitHostPort(listen)
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(host, port)
}
