package retryfile

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// Read returns a pack.
func (f *Folder) Read(ref Ref) ([]byte, error) {
	file, err := f.fs.Open(f.path(ref.File))
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	pack := make([]byte, ref.Length)
	n, err := file.ReadAt(pack, ref.Offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	if n < len(pack) || codec.Checksum(0, pack) != ref.Sum {
		return nil, fmt.Errorf("%w: %s, at offset %d", ErrDamaged, f.path(ref.File), ref.Offset)
	}
	return pack, nil
}
