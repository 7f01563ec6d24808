package fleet

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	leases := golden.Full[Leases]()
	leases[0].Source = FromSecondary
	golden.Sample(f, "leases", leases, func(ls *Leases) []byte {
		text, _ := ls.MarshalText() // It cannot fail.
		return text
	}, func(text []byte) (ls Leases, err error) {
		err = ls.UnmarshalText(text)
		return ls, err
	})
}
