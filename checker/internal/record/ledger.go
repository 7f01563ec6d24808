package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// noise returns bytes that depend only on the id. They do not compress, so that they can fill a link.
func noise(id int64, size int) []byte {
	var seed [32]byte
	strconv.AppendInt(seed[:0], id, 10)
	value := make([]byte, size)
	rand.NewChaCha8(seed).Read(value)
	return value
}

func (r *recorder) add(c history.Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.h.Calls) == 4096 { // Growing one huge slice would look like a stall.
		r.chunks, r.h.Calls = append(r.chunks, r.h.Calls), nil
	}
	r.h.Calls = append(r.h.Calls, c)
}

// call sends a request once, and records what came of it. fill copies the items of an answer.
func (r *recorder) call(by caller, c history.Call, q request, fill func(*history.Call, []client.Item)) (_ history.Call, requestID string) {
	c.Protocol, c.Client, c.Node, c.Limit, c.Begin = by.protocol, by.client, by.node(), history.FromDuration(q.limit), history.Now()
	res := r.send(by, q)
	c.End, c.Outcome, c.Code = history.Now()+1, res.outcome, res.code
	if c.Answered() {
		c.Cell, c.Epoch, c.Duplicate = res.Cell, res.Epoch, res.Duplicate
		c.Version, c.Watermark, c.Lag = int64(res.Version), int64(res.Watermark), -1
		if res.Lag != client.LagUnknown && (res.Lag > 0 || res.Remote) {
			c.Lag = history.FromDuration(res.Lag)
		}
		if c.Kind == history.Remote && !res.Remote {
			c.Kind = history.Read // The home served it.
		}
		fill(&c, res.Items)
	}
	r.add(c)
	return c, res.id
}

// persist sends a write as a careful application would, and sometimes as a hasty or a repetitive one.
func (r *recorder) persist(by caller, c history.Call, ops []op, fill func(*history.Call, []client.Item)) {
	id := ""
	c.Made, c.IDFrom = history.Now(), []string{"own", "dated", "auto"}[rand.IntN(3)]
	if c.IDFrom == "auto" && by.protocol != history.Go {
		c.IDFrom = "dated"
	}
	if r.h.Skewed && by.client == history.Roaming-1 && c.IDFrom == "dated" {
		c.IDFrom = "auto"
	}
	switch c.IDFrom {
	case "own":
		id = r.ownID(c)
	case "dated":
		id = r.clients[max(0, by.client)].NewRequestID()
	}
	send := func(by caller, id string, limit time.Duration) (history.Call, string) {
		if c.Wait && r.waitFor > 0 && limit == history.Timeout {
			limit = r.waitFor
		}
		return r.call(by, c, request{ops: ops, id: id, wait: c.Wait, limit: limit}, fill)
	}
	if c.Kind == history.Write && id != "" && rand.IntN(30) == 0 { // The same request, at the same time, by another way.
		r.wg.Go(func() { send(r.anyOf(history.Go, history.JSON, history.GRPC), id, history.Timeout) })
	}
	limit := history.Timeout
	if rand.IntN(50) == 0 {
		limit = rand.N(4 * time.Millisecond)
	}
	got, used := send(by, id, limit)
	known := cmp.Or(id, used)
	if got.Outcome == history.Unknown && c.ID%5 != 0 || got.Outcome == history.Refused && c.ID%4 == 0 && known != "" {
		for tries := 0; tries < 20 && !got.Answered() && got.Code != "request_id_too_old" && r.sleep(20*time.Millisecond); tries++ {
			if by.protocol != history.Go {
				by = r.anyOf(history.JSON, history.GRPC)
			}
			got, _ = send(by, known, history.Timeout)
		}
	}
	switch {
	case !got.Answered() && limit == history.Timeout:
		r.sleep(50 * time.Millisecond)
	case got.Answered() && c.Kind == history.Write && known != "" && rand.IntN(30) == 0:
		r.wg.Go(func() {
			if again := c; r.sleep(rand.N(r.replay)) {
				again.Wait = c.Wait || r.rewait
				r.call(r.anyOf(history.Go, history.Go, history.JSON, history.GRPC), again,
					request{ops: ops, id: known, wait: again.Wait, limit: history.Timeout}, fill)
			}
		})
	}
}

func number(it client.Item) int64 {
	if len(it.Value) == 0 {
		return 0
	}
	n, err := strconv.ParseInt(string(it.Value), 10, 64)
	if err != nil {
		return -1
	}
	return n
}

func fillLedger(c *history.Call, items []client.Item) {
	c.Stock = number(items[0])
	if c.Outcome == history.OK {
		c.Count, c.Voucher.Found = number(items[1]), c.Voucher.Delete && items[3].Found
	}
}

func stockChange() int64 {
	if rand.IntN(100) < 31 {
		return 2
	}
	return -1
}

// write changes a ledger's stock, which may not go below 0, counts itself, and leaves a row.
func (r *recorder) write(by caller, k int, wait bool) {
	c := history.Call{Kind: history.Write, Key: k, ID: r.ids.Add(1), Wait: wait, Arg: stockChange()}
	r.persist(by, c, r.opsOf(c), fillLedger)
}

func (r *recorder) opsOf(c history.Call) []op {
	tag := r.h.Tag(c.Key)
	ops := []op{
		{kind: "add", key: tag + "stock", by: c.Arg, guarded: true},
		{kind: "add", key: tag + "count", by: 1},
		{kind: "put", key: tag + history.RowKey(c.ID), value: noise(c.ID, r.h.RowSize)},
	}
	if v := c.Voucher; v.Delete {
		ops = append(ops, op{kind: "delete", key: tag + v.Key()})
	} else if v.Number != 0 {
		ops = append(ops, op{kind: "put", key: tag + v.Key(), value: []byte(v.Value()), ttl: time.Duration(v.TTL) * time.Microsecond})
	}
	return ops
}

func (r *recorder) ownID(c history.Call) string { return fmt.Sprint(r.h.Name, "-", c.ID) }

// repeatOwnIDs sends each answered write that had an own request id once more, until it is answered again.
func (r *recorder) repeatOwnIDs(calls []history.Call) {
	repeats := map[int64]history.Call{}
	for _, c := range calls {
		if c.Kind == history.Write && c.IDFrom == "own" && c.Answered() {
			repeats[c.ID] = history.Call{Kind: c.Kind, Key: c.Key, ID: c.ID, IDFrom: c.IDFrom, Made: c.Made, Arg: c.Arg, Voucher: c.Voucher}
		}
	}
	each(slices.Collect(maps.Values(repeats)), func(c history.Call) {
		r.insist(func() error {
			got, _ := r.call(goClient(0), c, request{ops: r.opsOf(c), id: r.ownID(c), limit: history.Timeout}, fillLedger)
			if got.Outcome == history.Refused || got.Outcome == history.Unknown && got.Code != "request_id_too_old" {
				return errors.New(got.Code)
			}
			return nil
		})
	})
}

// redisWrite does the same through Redis, where a WATCH is the guard.
func (r *recorder) redisWrite(by caller, k int) {
	conn, tag := by.gateway.redis(), r.h.Tag(k)
	if conn == nil {
		return
	}
	defer by.gateway.release(conn)
	c := history.Call{Kind: history.RedisWrite, Key: k, ID: r.ids.Add(1), Arg: stockChange()}
	if c.Arg < 0 {
		if got := conn.do([]any{"WATCH", tag + "stock"}, []any{"GET", tag + "stock"}); got[0] != "OK" || redisNumber(got[1]) < 1 {
			if conn.in != nil {
				conn.do([]any{"UNWATCH"})
			}
			return
		}
	}
	r.redisCall(by, conn, c, []any{"MULTI"}, []any{"INCRBY", tag + "stock", c.Arg}, []any{"INCR", tag + "count"},
		[]any{"SET", tag + history.RowKey(c.ID), noise(c.ID, r.h.RowSize)}, []any{"EXEC"})
}

func (r *recorder) redisRead(by caller, k int) {
	if conn := by.gateway.redis(); conn != nil {
		defer by.gateway.release(conn)
		r.redisCall(by, conn, history.Call{Kind: history.RedisRead, Key: k}, []any{"MGET", r.h.Tag(k) + "stock", r.h.Tag(k) + "count"})
	}
}

// redisCall records a pipeline whose last reply begins with a ledger's stock and count.
func (r *recorder) redisCall(by caller, conn *redisConn, c history.Call, commands ...[]any) {
	c.Protocol, c.Client, c.Node, c.Limit, c.Begin = history.Redis, by.client, by.node(), history.FromDuration(redisTimeout), history.Now()
	switch got := conn.do(commands...)[len(commands)-1].(type) {
	case redisError:
		c.Outcome, c.Code = got.outcome()
	case []any:
		c.Outcome, c.Stock, c.Count = history.OK, redisNumber(got[0]), redisNumber(got[1])
	default:
		c.Outcome, c.Code = history.Refused, "watched"
	}
	c.End = history.Now() + 1
	r.add(c)
}

func (r *recorder) totals(k int) []op {
	return []op{{kind: "get", key: r.h.Tag(k) + "stock"}, {kind: "get", key: r.h.Tag(k) + "count"}}
}

func (r *recorder) read(by caller, k int, kind history.Kind) {
	q := request{ops: r.totals(k), remote: kind == history.Remote, limit: history.Timeout}
	if q.remote && rand.IntN(8) == 0 {
		q.maxLag = time.Duration(50+rand.IntN(1000)) * time.Millisecond
	}
	r.call(by, history.Call{Kind: kind, Key: k, Arg: q.maxLag.Microseconds()}, q, fillLedger)
}

// register gets, puts, swaps or deletes a key. A write's value is its ID.
func (r *recorder) register(by caller, k int, seen *int64) {
	c := history.Call{Kind: []history.Kind{history.Get, history.Get, history.Get, history.Put, history.Swap, history.Swap, history.Swap,
		history.Delete}[rand.IntN(8)], Key: k, ID: r.ids.Add(1)}
	o := op{kind: "put", key: fmt.Sprint(r.h.Name, "-register-", k), value: strconv.AppendInt(nil, c.ID, 10)}
	switch c.Kind {
	case history.Get:
		r.call(by, c, request{ops: []op{{kind: "get", key: o.key}}, limit: history.Timeout}, func(c *history.Call, items []client.Item) {
			c.Count, *seen = number(items[0]), number(items[0])
		})
		return
	case history.Swap:
		if c.Arg, o.ifAbsent = *seen, *seen == 0; !o.ifAbsent {
			o.ifValue = strconv.AppendInt(nil, *seen, 10)
		}
	case history.Delete:
		o = op{kind: "delete", key: o.key}
	}
	r.persist(by, c, []op{o}, func(*history.Call, []client.Item) {})
}

// barrier writes to a tag, and waits until the standby has everything before that.
func (r *recorder) barrier(tag string) string {
	return r.insist(func() error {
		res := viaGo(r.tables[0], request{ops: []op{{kind: "put", key: tag + "end", value: []byte("1")}}, wait: r.standbys, limit: 10 * time.Second})
		if res.outcome != history.OK {
			return fmt.Errorf("%s %s", res.outcome, res.code)
		}
		return r.awaitStandby(tag+"end", res.Version)
	})
}

// awaitStandby follows a write that waited. If a keeper may have confirmed it, this gives the standby 10 s to show that it has it too.
func (r *recorder) awaitStandby(key string, version client.Version) error {
	if !r.keeper {
		return nil
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if res := viaGo(r.tables[0], request{ops: []op{{kind: "get", key: key}}, remote: true, limit: history.Timeout}); res.Watermark >= version {
			return nil
		}
	}
	return errors.New("the standby does not catch up")
}

// finishLedger shows that a ledger takes a write, and reads it from its home and from its standby.
func (r *recorder) finishLedger(k int) (l history.Ledger) {
	unwritable := r.barrier(r.h.Tag(k))
	if text := r.insist(func() (err error) { l, err = r.readLedger(r.tables[k%2], k, client.Option{}); return err }); text != "" {
		return history.Ledger{Unreadable: text}
	}
	if l.Unwritable = unwritable; r.standbys && unwritable == "" {
		var far history.Ledger
		l.Standby = r.insist(func() (err error) { far, err = r.readLedger(r.tables[0], k, client.Remote()); return err })
		if l.Standby == "" && (far.Count != l.Count || far.Stock != l.Stock || !slices.Equal(far.Rows, l.Rows)) {
			l.Standby = fmt.Sprintf("it has count %d, stock %d and %d rows, and the home %d, %d and %d",
				far.Count, far.Stock, len(far.Rows), l.Count, l.Stock, len(l.Rows))
		}
	}
	return l
}

// readLedger reads a whole ledger, at a time when it does not change.
func (r *recorder) readLedger(table *client.Table, k int, from client.Option) (l history.Ledger, err error) {
	tag := r.h.Tag(k)
	ctx, totals := context.Background(), []client.Op{client.Get(tag + "stock"), client.Get(tag + "count")}
	before, err := table.Txn(ctx, totals, from)
	if err != nil {
		return l, err
	}
	l = history.Ledger{Stock: number(before.Items[0]), Count: number(before.Items[1])}
	for it, err := range table.ScanAll(ctx, tag+"row/", client.Limit(1000), from) {
		if err != nil {
			return l, err
		}
		id, _ := strconv.ParseInt(it.Key[strings.IndexByte(it.Key, '/')+1:], 10, 64)
		if len(it.Value) == 0 || !slices.Equal(it.Value, noise(id, len(it.Value))) || !it.Expires.IsZero() {
			id = -id // Nobody wrote this.
		}
		l.Rows = append(l.Rows, history.Row{ID: id, Version: int64(it.Version)})
	}
	slices.SortFunc(l.Rows, func(a, b history.Row) int { return cmp.Compare(a.Version, b.Version) })
	after, err := table.Txn(ctx, totals, from)
	if err == nil && after.Version != before.Version {
		err = errors.New("it is still changing")
	}
	return l, err
}
