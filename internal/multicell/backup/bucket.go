package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// BucketScheme starts the name of a Bucket.
const BucketScheme = "s3://"

// claimFile is written only if it does not exist, so that two backups never share a path.
const claimFile = rowsFolder + "/claimed"

// A Bucket is a path in S3-compatible storage. Nodes write its files: see upload.go.
type Bucket struct {
	s3     *minio.Core
	name   string
	prefix string // Empty, or ending in a slash.
}

func (b *Bucket) String() string { return strings.TrimSuffix(BucketScheme+b.name+"/"+b.prefix, "/") }

// failure explains an error of the storage, or returns nil for none.
func (b *Bucket) failure(err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case answer.Code == minio.NoSuchBucket, answer.StatusCode == http.StatusForbidden:
		return adminapi.Errorf(adminapi.Invalid, CodeStorage, "bucket %s: %v", b.name, err)
	}
	return adminapi.Errorf(adminapi.Refused, CodeStorage, "bucket %s: %v", b.name, err)
}

func (b *Bucket) check(ctx context.Context) error {
	for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
		if object.Err != nil || !strings.HasSuffix(object.Key, "/") { // Consoles make an empty object to show a folder.
			return b.failure(object.Err)
		}
	}
	return cmp.Or(context.Cause(ctx), fmt.Errorf("%s: %w", b, fs.ErrNotExist))
}

func (b *Bucket) claim(ctx context.Context) error {
	if err := b.check(ctx); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, errInUse(b))
	}
	var unlessPresent minio.PutObjectOptions
	unlessPresent.SetMatchETagExcept("*")
	own := []byte(rand.Text())
	err := b.put(ctx, claimFile, own, unlessPresent)
	if status := minio.ToErrorResponse(err).StatusCode; status != http.StatusPreconditionFailed && status != http.StatusConflict {
		return b.failure(err)
	}
	// The claim that is in the way may be this one, if its first answer was lost.
	found, err := readFile(ctx, b, claimFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(found, own) {
		return errInUse(b)
	}
	return err
}

// mostDamaged is how often in a row an object may be damaged on its way to the storage.
const mostDamaged = 5

func (b *Bucket) put(ctx context.Context, name string, contents []byte, o minio.PutObjectOptions) error {
	o.SendContentMd5, o.DisableContentSha256 = true, true
	for sent := 1; ; sent++ {
		_, err := b.s3.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(contents), int64(len(contents)), o)
		if minio.ToErrorResponse(err).Code != minio.BadDigest || sent == mostDamaged {
			return err
		}
	}
}

func (b *Bucket) saveManifest(ctx context.Context, text []byte) error {
	return b.failure(b.put(ctx, manifestFile, text, minio.PutObjectOptions{ContentType: "application/json"}))
}

func (b *Bucket) write(ctx context.Context, name string, contents []byte) error {
	return b.failure(b.put(ctx, name, contents, minio.PutObjectOptions{}))
}

func (b *Bucket) within(name string) Store {
	return &Bucket{s3: b.s3, name: b.name, prefix: b.prefix + name + "/"}
}

func (b *Bucket) list(ctx context.Context) ([]string, error) {
	sizes, err := b.sizes(ctx)
	return slices.Collect(maps.Keys(sizes)), err
}

func (b *Bucket) sizes(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, b.failure(object.Err)
		}
		sizes[strings.TrimSuffix(strings.TrimPrefix(object.Key, b.prefix), "/")] = object.Size
	}
	return sizes, context.Cause(ctx)
}

func (b *Bucket) remove(ctx context.Context, name string) error {
	return b.failure(b.s3.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b *Bucket) clear(ctx context.Context) error {
	rows := b.within(rowsFolder)
	names, err := rows.list(ctx)
	if err != nil {
		return err
	}
	return each(ctx, len(names), listsAtOnce, func(ctx context.Context, i int) error { return rows.remove(ctx, names[i]) })
}

func (b *Bucket) open(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{ctx: ctx, bucket: b, name: name}
	return d, d.connect()
}

// A download reads an object, and goes on from where a connection broke. A restore is paced, and may read one for hours.
type download struct {
	io.ReadCloser
	ctx    context.Context
	bucket *Bucket
	name   string
	offset int64
}

// mostBreaks is how often in a row a download's connection may break before it has given a byte.
const mostBreaks = 5

func (d *download) connect() error {
	var o minio.GetObjectOptions
	if d.offset > 0 {
		o.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, _, _, err := d.bucket.s3.GetObject(d.ctx, d.bucket.name, d.bucket.prefix+d.name, o)
	if err == nil {
		d.ReadCloser = body
	}
	return d.bucket.failure(err)
}

func (d *download) Read(p []byte) (int, error) {
	for breaks := 1; ; breaks++ {
		n, err := d.ReadCloser.Read(p)
		d.offset += int64(n)
		switch {
		case err == nil || err == io.EOF:
			return n, err
		case n > 0:
			return n, nil // The next read fails in the same way.
		case breaks == mostBreaks:
			return 0, d.bucket.failure(err)
		}
		d.ReadCloser.Close()
		if err := d.connect(); err != nil {
			return 0, err
		}
	}
}
