package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A File holds the rows of a run of a table's positions, in order, and then their callers' own IDs.
//
//	file  = block...
//	block = length (4) | checksum (4) | rows, compressed
//
// The checksum lets a restore trust each block before it has come to the file's end.
type File struct {
	Name   string            `json:"name"`
	Table  string            `json:"table"`
	Cell   string            `json:"cell"` // That it came from.
	First  keyspace.Position `json:"first"`
	Last   keyspace.Position `json:"last"`
	Rows   int64             `json:"rows"`
	Size   int64             `json:"size"`
	SHA256 string            `json:"sha256"`

	// LossEpoch is the span's at the cut. Unconfirmed says that its standby may have lacked some of the writes. See dropped.go.
	LossEpoch   uint64 `json:"loss_epoch,omitempty"`
	Unconfirmed bool   `json:"unconfirmed,omitempty"`
}

const (
	blockHeader = 8

	// maxBlock bounds a block, compressed or not. It is part of the file format, so it does not follow
	// eval.MaxBackupPageSize. A test checks that the largest page fits.
	maxBlock = 4 << 20
)

func fileName(i int) string { return fmt.Sprintf("%s/%06d", rowsFolder, i) }

// A Tally sums up the blocks of a file so far. It can pass between machines that each write some.
type Tally struct {
	Rows int64  `json:"rows"`
	Size int64  `json:"size"`
	Hash []byte `json:"hash,omitempty"` // The state of the SHA-256.
}

func (t *Tally) hash() (hash.Hash, error) {
	sum := sha256.New()
	if t.Hash == nil {
		return sum, nil
	}
	return sum, sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(t.Hash)
}

// blockOf makes a block of a page. An empty page needs none.
func blockOf(rows []byte) []byte {
	if len(rows) == 0 {
		return nil
	}
	return appendBlock(nil, snappy.Encode(nil, rows))
}

func appendBlock(to, body []byte) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(to, codec.Checksum(0, body)), body...)
}

// leastPadding is a size from which on padding can have any.
const leastPadding = blockHeader * (blockHeader + 1)

// padding returns blocks with no rows. Snappy writes the length of those as a varint, which may take one byte or two.
func padding(size int) (blocks []byte) {
	short, long := appendBlock(nil, []byte{0}), appendBlock(nil, []byte{0x80, 0})
	blocks = bytes.Repeat(long, size%len(short))
	return append(blocks, bytes.Repeat(short, (size-len(blocks))/len(short))...)
}

// write adds blocks that have n rows.
func (t *Tally) write(to io.Writer, blocks []byte, n int) error {
	sum, err := t.hash()
	if err != nil {
		return err
	}
	if _, err := io.MultiWriter(to, sum).Write(blocks); err != nil {
		return err
	}
	t.Rows, t.Size = t.Rows+int64(n), t.Size+int64(len(blocks))
	t.Hash, err = sum.(encoding.BinaryMarshaler).MarshalBinary()
	return err
}

// describe notes in a File what it holds.
func (t *Tally) describe(f *File) error {
	sum, err := t.hash()
	f.Rows, f.Size, f.SHA256 = t.Rows, t.Size, hex.EncodeToString(sum.Sum(nil))
	return err
}

// A block is a page of rows.
type block struct {
	rows    []eval.Keyed
	size    int // In the file.
	encoded int
}

// keys counts the rows that are no own IDs.
func (b block) keys() (n int) {
	for _, row := range b.rows {
		if !row.IsOwnID() {
			n++
		}
	}
	return n
}

// read passes each block to take, and fails if the file is not as the manifest says.
func (f *File) read(ctx context.Context, store Store, take func(block) error) error {
	where := store.String() + "/" + f.Name
	file, err := store.open(ctx, f.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return errMissing(store, f.Name)
	} else if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	in := bufio.NewReader(io.TeeReader(file, sum))
	var rows, size int64
	for {
		b, err := readBlock(in)
		if err == io.EOF {
			break
		} else if hasCode(err, CodeStorage) {
			return err
		} else if err != nil {
			return damaged(where, "at byte %d: %v", size, err)
		}
		if err := take(b); err != nil {
			return err
		}
		rows, size = rows+int64(b.keys()), size+int64(b.size)
	}
	if rows != f.Rows || size != f.Size || hex.EncodeToString(sum.Sum(nil)) != f.SHA256 {
		return damaged(where, "its checksum does not match; it has %d keys in %d bytes, and should have %d in %d", rows, size, f.Rows, f.Size)
	}
	return nil
}

var errBadBlock = errors.New("a block does not match its checksum")

func readBlock(in io.Reader) (b block, err error) {
	var header [blockHeader]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return b, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxBlock {
		return b, errBadBlock
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(in, body); err != nil {
		return b, fmt.Errorf("a block is cut short: %w", err)
	}
	if size, err := snappy.DecodedLen(body); err != nil || size > maxBlock || codec.Checksum(0, body) != binary.BigEndian.Uint32(header[4:]) {
		return b, errBadBlock
	}
	encoded, err := snappy.Decode(nil, body)
	if err == nil {
		b.rows, err = eval.ParseBackedUp(encoded)
	}
	b.size, b.encoded = blockHeader+len(body), len(encoded)
	return b, err
}
