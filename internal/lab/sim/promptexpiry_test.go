package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A few keys expire each second, and nothing else wakes their range. Some had a ttl that was removed or lengthened, so their
// first leader has wrong hints. The later leaders have only what their passes find.
func TestStoryKeysAreSweptWithinASecondWhoeverLeads(t *testing.T) {
	const keys, gap = 120, 600 * ms
	tell(t, sixNodes(), func(st *stage) {
		tag := strings.TrimSuffix(st.family.Prefix, "/") // The keys are in its range, and outside its history.
		key := func(i int) []byte { return fmt.Appendf(nil, "%sexpiring-%d", tag, i) }
		put := func(i int, ttl time.Duration) {
			code, cmd := kv.NoQuorum, kv.Command{Table: st.family.Table, Ops: []kv.Op{{Kind: kv.Put, Key: key(i), TTL: ttl}}}
			st.leader().process.submit(cmd, st.position(), func() caller { return func(result *kv.Result) { code = result.Code } })
			st.expect("a put", func() bool { return code == kv.OK })
		}
		st.write()
		due := map[int]time.Duration{}
		for i := range keys {
			ttl := 3*time.Second + time.Duration(i)*gap
			put(i, ttl)
			if due[i] = st.now + ttl; i%4 == 0 {
				put(i, time.Duration(i%8)*time.Hour)
				due[i] = time.Hour
			}
		}
		watchFor := func(d time.Duration) {
			for end := st.now + d; st.now < end; st.wait(200 * ms) {
				for i := range keys {
					_, stored, err := st.leader().process.store.Row(st.family.Table, keyspace.PositionOf(key(i)), key(i))
					st.must(err == nil, "%v", err)
					st.must(stored || st.now > due[i]-200*ms, "%s was due at %v, and is gone", key(i), due[i])
					st.must(!stored || st.now < due[i]+time.Second, "%s was due at %v, and is still stored", key(i), due[i])
				}
			}
		}
		for _, change := range []func(){
			func() {},
			func() { st.leader().cutPower() },
			func() { st.splitOff() },
			func() { st.move(st.watched(), st.those((*machine).up)[2:]...) },
			func() {
				st.blackOut()
				st.each((*machine).start)
			},
		} {
			change()
			st.wait(3 * time.Second)
			st.read()
			watchFor(8 * time.Second)
		}
		st.must(st.now < due[keys-1], "the keys ran out before the story ended")
	})
}
