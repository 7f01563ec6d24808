package redis_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/server/redis"
)

func TestADraftStopsOnceItWouldWriteTooMuch(t *testing.T) {
	c, tag := newRig(t, patience).connect(t), "{"+unique()+"}"
	commands := []string{"MULTI"}
	for i := range 128 {
		commands = append(commands, fmt.Sprint("SETRANGE ", tag, i, " 1048575 x"))
	}
	c.expect("GET "+tag, "nil")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reply := c.pipeline(append(commands, "EXEC")...)[len(commands)]
	runtime.ReadMemStats(&after)
	if made := (after.TotalAlloc - before.TotalAlloc) >> 20; !strings.HasPrefix(reply, "-ERR") || made > 200 {
		t.Errorf("the transaction took %d MiB, and got %.100s", made, reply)
	}
}

// Each tag has a draft of its own, so one pipeline can have a thousand at once.
func TestDraftsAreChargedToTheirConnection(t *testing.T) {
	r, key := newRig(t, patience), unique()
	c := r.connect(t)
	empty := fillListener(t, r)
	if reply := c.do("SETRANGE " + key + " 1048575 x"); !strings.HasPrefix(reply, "-REFUSED") {
		t.Errorf("with no room for its value, the command got %s", reply)
	}
	empty()
	c.expect("EXISTS "+key, ":0")
	c.expect("SETRANGE "+key+" 1048575 x", ":1048576")
}

func TestOneTokensCommandsLeaveRoomForAnothers(t *testing.T) {
	r := newRig(t, patience)
	fillListener(t, r)
	if r.Held() <= redis.MaxMemory {
		t.Fatal("the listener is not full")
	}
	other := connect(t, "tcp", r.addr)
	other.expect("AUTH reader", "+OK")
	if reply := other.do("ECHO " + strings.Repeat("x", 1<<20)); len(reply) < 1<<20 {
		t.Errorf("another token got %s", reply)
	}
}
