package record

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// TaskMain is a task that only says that it is alive, and writes its lease to a key with its own token.
//
// The recorder answers each report with its time, and the next report carries that as Last. So the
// task was alive after Last by the recorder's clock, whatever its own clock or the network does.
func TaskMain(args []string) error {
	conn, err := net.Dial("udp", args[0])
	if err != nil {
		return err
	}
	length := time.Duration(1 << 62)
	if len(args) > 1 {
		if length, err = time.ParseDuration(args[1]); err != nil {
			return err
		}
	}
	var mu sync.Mutex
	me := history.Instance{Job: os.Getenv("CELLSTONE_JOB"), Node: os.Getenv("CELLSTONE_NODE"), Nonce: rand.Int64()}
	me.Task, _ = strconv.Atoi(os.Getenv("CELLSTONE_TASK"))
	me.Lease, _ = strconv.ParseUint(os.Getenv("CELLSTONE_LEASE_EPOCH"), 10, 64)
	if len(args) == 1 {
		go writeLease(&mu, &me)
	}
	for buf := make([]byte, 128); ; time.Sleep(100 * time.Millisecond) {
		mu.Lock()
		me.Done = time.Since(history.Started) > length
		report, _ := json.Marshal(me)
		mu.Unlock()
		conn.Write(report)
		conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		n, err := conn.Read(buf)
		var reply history.Instance
		if err != nil || json.Unmarshal(buf[:n], &reply) != nil || reply.Nonce != me.Nonce {
			continue
		}
		if reply.Done {
			fmt.Println("done, as", me.Nonce)
			return nil
		}
		mu.Lock()
		me.Last = max(me.Last, reply.Last)
		mu.Unlock()
	}
}

func writeLease(mu *sync.Mutex, me *history.Instance) {
	c, err := client.New(client.Config{Addrs: []string{os.Getenv("CELLSTONE_ADDR")}, Token: os.Getenv("CELLSTONE_TOKEN"), Timeout: history.Timeout})
	if err != nil {
		panic(err)
	}
	key := fmt.Sprint(me.Job, "/", me.Task)
	ops := []client.Op{client.Get(key), client.Put(key, strconv.AppendUint(nil, me.Lease, 10))}
	for ; ; time.Sleep(200 * time.Millisecond) {
		mu.Lock()
		after := me.Last
		mu.Unlock()
		if res, err := c.Table("default").Txn(context.Background(), ops); err == nil {
			mu.Lock()
			me.Writes, me.LastWrite, me.Overwrote = me.Writes+1, after, max(me.Overwrote, uint64(number(res.Item)))
			mu.Unlock()
		}
	}
}
