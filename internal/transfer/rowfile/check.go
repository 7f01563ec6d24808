package rowfile

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Check returns the error that reading a whole file would.
func (f Format) Check(ctx context.Context, file io.ReaderAt, size int64) error {
	if f == JSONLines && checkLinesInParallel(ctx, file, size) == nil {
		return nil
	}
	return checkInOrder(ctx, f, file, size)
}

func checkInOrder(ctx context.Context, r Reader, file io.ReaderAt, size int64) error {
	for _, err := range r.Read(io.NewSectionReader(file, 0, size)) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// checkLinesInParallel knows no line numbers, and rejects a byte order mark, so its error only calls for a check in order.
func checkLinesInParallel(ctx context.Context, file io.ReaderAt, size int64) error {
	parts, ctx := errgroup.WithContext(ctx)
	for start, each := int64(0), size/int64(min(runtime.GOMAXPROCS(0), 8))+1; start < size; {
		end := min(start+each, size)
		restOfLine, err := bufio.NewReader(io.NewSectionReader(file, end, min(size-end, maxRowText))).ReadBytes('\n')
		if end += int64(len(restOfLine)); err != nil {
			end = size
		}
		part := io.NewSectionReader(file, start, end-start)
		parts.Go(func() error {
			err := readJSON(part, func(Row) bool { return ctx.Err() == nil })
			return cmp.Or(err, ctx.Err())
		})
		start = end
	}
	return parts.Wait()
}
