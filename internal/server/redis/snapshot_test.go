package redis_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestAnInlineMGETOfKeysThatNeverStopChangingIsRefused(t *testing.T) {
	for name, ahead := range map[string]int{"by itself": 0, "in a bulk load": 200} {
		t.Run(name, func(t *testing.T) {
			var version atomic.Int64
			r := new(rig)
			r.listen(t, time.Second, scriptedCell(func(cmd *kv.Command) (result kv.Result) {
				for range cmd.Ops {
					result.Items = append(result.Items, kv.Item{Found: true, Version: kv.Version(version.Add(1))})
				}
				return result
			}))
			c := r.connect(t)
			_, err := io.WriteString(c, strings.Repeat("GET a\r\n", ahead)+"MGET a b\r\n")
			must(t, err)
			replies, err := c.receiveAll(ahead + 1)
			must(t, err)
			if !strings.HasPrefix(replies[ahead], "-REFUSED") {
				t.Errorf("the MGET got %s", replies[ahead])
			}
		})
	}
}
