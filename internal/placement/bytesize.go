package placement

import "github.com/dustin/go-humanize"

// A byteSize is a flag such as 512MiB.
type byteSize uint64

func (b *byteSize) Type() string   { return "size" }
func (b *byteSize) String() string { return humanize.IBytes(uint64(*b)) }

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	*b = byteSize(n)
	return err
}
