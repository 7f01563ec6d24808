package history

import (
	"fmt"
	"strconv"
	"time"
)

// A Protocol is a way in which a call reaches the store.
type Protocol string

const (
	Go    Protocol = "go"
	JSON  Protocol = "json"
	GRPC  Protocol = "grpc"
	Redis Protocol = "redis"
)

type Kind string

const (
	Write  Kind = "write"  // A ledger's transaction.
	Read   Kind = "read"   // Its count and stock, from the home.
	Remote Kind = "remote" // The same, from the standby.
	Get    Kind = "get"    // These four are on registers.
	Put    Kind = "put"
	Swap   Kind = "swap"
	Delete Kind = "delete"

	RedisWrite Kind = "redis-write" // A ledger's transaction as WATCH, MULTI and EXEC. Its answer has no version or epoch.
	RedisRead  Kind = "redis-read"
)

type Outcome string

const (
	OK      Outcome = "ok"
	Failed  Outcome = "condition"
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
	Invalid Outcome = "invalid"
)

// A Call is one call on a ledger or a register. Calls that share an ID share a request id.
type Call struct {
	Kind       Kind
	Protocol   Protocol
	Client     int    // For the Go client.
	Node       string // For the others.
	Limit      Time   // Its timeout.
	Made       Time   // When its request id was made.
	Key        int    // The number of the ledger or register.
	ID         int64
	Begin, End Time
	IDFrom     string // Who made the request id: "own", "dated" (NewRequestID) or "auto" (the call).
	Wait       bool   // It waited for the standby.
	Arg        int64  // A write's change of stock; the value that a swap expects; the most lag that a remote read allows.
	Voucher    Voucher

	Outcome   Outcome
	Code      string
	Cell      string
	Epoch     uint64
	Duplicate bool
	Lag       Time // Negative if unknown, or if there was no standby.
	Version   int64
	Watermark int64
	Count     int64 // A ledger's count; a register's value.
	Stock     int64
}

func (c *Call) Answered() bool { return c.Outcome == OK || c.Outcome == Failed }

// Wrote reports whether it is a ledger's write that was acknowledged.
func (c *Call) Wrote() bool { return c.Kind == Write && c.Outcome == OK }

func (c Call) String() string {
	s := fmt.Sprintf("[%s key=%d id=%d %s client=%d %s %v..%v %s wait=%t arg=%d: %s %s",
		c.Kind, c.Key, c.ID, c.Protocol, c.Client, c.Node, c.Begin, c.End, c.IDFrom, c.Wait, c.Arg, c.Outcome, c.Code)
	if c.Answered() {
		s += fmt.Sprintf("%s/%d version=%d count=%d stock=%d dup=%t lag=%.3f",
			c.Cell, c.Epoch, c.Version, c.Count, c.Stock, c.Duplicate, c.Lag.Seconds())
	}
	return s + "]"
}

// A Ledger is what one tag held at the end.
type Ledger struct {
	Unreadable   string
	Unwritable   string // Why it took no write, or none that waited for its standby.
	Standby      string // How its standby's copy differed after that write.
	Count, Stock int64
	Rows         []Row // By version.
}

type Row struct{ ID, Version int64 }

const (
	Ledgers    = 96 // Enough to have some on every range.
	HotLedgers = 4
	Registers  = 4
	Roaming    = 3 // Clients that reach every node. Each cell also has one that reaches no other.
	Timeout    = 2 * time.Second
)

func (h *History) Tag(k int) string { return fmt.Sprintf("{%s-%d}", h.Name, k) }

func RowKey(id int64) string { return "row/" + strconv.FormatInt(id, 10) }

// A Voucher is a key that is put once, and is then deleted or expires. Each such step is part of a ledger's write,
// whose row shows whether a failover kept it.
type Voucher struct {
	Number int64 // Zero if the write has no voucher.
	TTL    Time
	Delete bool
	Found  bool // The delete's answer.
}

// Key returns what follows the ledger's tag.
func (v Voucher) Key() string { return fmt.Sprint("voucher/", v.Number) }

func (v Voucher) Value() string { return fmt.Sprint("worth ", v.Number) }
