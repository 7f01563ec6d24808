package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Each file in a Bucket is a multipart upload. The command signs a URL for one piece, and a node of the part's cell reads
// that piece and sends it there. So no row passes through the command, no node sees the credentials, and no node keeps any
// state: if one fails, another sends its piece again. See journal/4210.

const (
	// S3 takes 10,000 pieces, and some services take only pieces of one size. So the first 70 GiB of a file, which is more
	// than a range has by default, go in usual pieces. The rest go in the largest, up to 195 GiB in all.
	mostUsualPieces = 9000

	// rateOfOneUpload is what one node is asked to read in a second, at most. A higher rate takes more nodes at once.
	rateOfOneUpload = DefaultRate / readsAtOnce

	urlLife = 12 * time.Hour // A piece is read before it is sent, which at a low rate takes long.
)

// uploaders hands out the nodes of each cell in turn.
type uploaders struct {
	fleet  nodeCaller
	byCell map[string][]string
	turns  map[string]*atomic.Uint32

	relay    Fleet // For the pieces that the command must upload itself.
	notice   func(string)
	unlisted sync.Once
}

// A nodeCaller is a Fleet that can call a particular node.
type nodeCaller interface {
	CallNode(ctx context.Context, addr, method string, request, reply any) error
}

func findUploaders(ctx context.Context, f Fleet, notice func(string)) (*uploaders, error) {
	caller, ok := f.(nodeCaller)
	if !ok {
		return nil, errors.New("a backup to a bucket must be able to reach every node")
	}
	status, err := call(ctx, f, adminapi.MethodStatus, adminapi.StatusRequest{})
	u := &uploaders{fleet: caller, byCell: map[string][]string{}, turns: map[string]*atomic.Uint32{}, relay: f, notice: notice}
	for _, n := range status.Nodes {
		if n.State == adminapi.Live {
			for _, cell := range []string{n.Cell, anyCell} {
				u.byCell[cell], u.turns[cell] = append(u.byCell[cell], n.Addr), new(atomic.Uint32)
			}
		}
	}
	if err == nil && len(u.byCell) == 0 {
		err = adminapi.Errorf(adminapi.Refused, CodeUnavailable, "no node is live")
	}
	return u, err
}

// anyCell lists every node. Those serve a cell that did not answer for the status.
const anyCell = ""

// send has the next node read a piece and upload it. If that node may not, the command does so itself.
func (u *uploaders) send(ctx context.Context, req PieceRequest) (reply Piece, err error) {
	cell := req.Cursor.Part.Cell
	if u.byCell[cell] == nil {
		cell = anyCell
	}
	addr := u.byCell[cell][u.turns[cell].Add(1)%uint32(len(u.byCell[cell]))]
	err = u.fleet.CallNode(ctx, addr, MethodUploadPiece.Name, req, &reply)
	if hasCode(err, CodeStorageUnlisted) {
		u.unlisted.Do(func() { u.notice(fmt.Sprintf("This machine is uploading, which is slower, because %v.", err)) })
		return UploadPiece(ctx, u.relay, req)
	}
	return reply, err
}

func (b *Bucket) fill(ctx context.Context, r *reader, files []File) error {
	nodes, err := findUploaders(ctx, r.fleet, r.notice)
	if err != nil {
		return err
	}
	for i := 0; i < len(files) && r.feeds.layout.Protocol >= release.Protocol15; i++ {
		files[i].Name += r.feeds.suffix
	}
	atOnce := max(readsAtOnce, int(r.pacer.rate/rateOfOneUpload))
	return r.eachPart(ctx, atOnce, func(ctx context.Context, i int, c *Cursor) error {
		return b.upload(ctx, &files[i], *c, func(req PieceRequest) (piece Piece, err error) {
			req.Rate = r.pacer.rate / float64(min(atOnce, int(r.left[c.Part.Cell].Load())))
			attempt := func(context.Context) error { // The node bounds its own waits.
				req.Now = time.Now()
				piece, err = nodes.send(ctx, req)
				return err
			}
			if attempt(ctx) != nil && !adminapi.IsFinal(err) { // A piece may take minutes, so patience counts from the first failure.
				err = persist(ctx, r.fleet, req.Cursor.Part, attempt)
			}
			if err == nil {
				r.count(req.Cursor.Part, &piece.Cursor, int(piece.Tally.Rows-req.Tally.Rows), piece.Read)
			}
			return piece, err
		})
	})
}

// upload writes one file, and leaves no pieces behind if it fails.
func (b *Bucket) upload(ctx context.Context, f *File, from Cursor, send func(PieceRequest) (Piece, error)) error {
	object := b.prefix + f.Name
	lasting, cancel := outlasting(ctx, markPatience) // Only an answer says what there is to clean up.
	defer cancel()
	id, err := b.s3.NewMultipartUpload(lasting, b.name, object, minio.PutObjectOptions{})
	if err != nil {
		return b.failure(err)
	}
	completed := false
	defer func() {
		if !completed {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
			defer cancel()
			_ = b.s3.AbortMultipartUpload(ctx, b.name, object, id) // The bucket's lifecycle rule is for those that this misses.
		}
	}()
	var pieces []minio.CompletePart
	last := Piece{Cursor: from}
	for number := 1; !last.Cursor.Done; number++ {
		req := PieceRequest{Cursor: last.Cursor, Tally: last.Tally, Size: usualPiece}
		if number > mostUsualPieces {
			req.Size = largestPiece
		}
		if last, err = b.sendSigned(ctx, object, url.Values{"uploadId": {id}, "partNumber": {strconv.Itoa(number)}}, req, send); err != nil {
			return err
		}
		if last.ETag != "" {
			pieces = append(pieces, minio.CompletePart{PartNumber: number, ETag: last.ETag})
		}
	}
	if len(pieces) == 0 {
		err = b.put(ctx, f.Name, nil, minio.PutObjectOptions{})
	} else {
		err = b.complete(lasting, object, id, pieces, last.Tally.Size)
		completed = err == nil
	}
	if err != nil {
		return b.failure(err)
	}
	return last.Tally.describe(f)
}

// sendSigned sends a piece again if the keys that signed its URL have been replaced meanwhile. Those of a role last an hour.
func (b *Bucket) sendSigned(ctx context.Context, object string, query url.Values, req PieceRequest, send func(PieceRequest) (Piece, error)) (piece Piece, err error) {
	const mostSignatures = 3
	for range mostSignatures {
		target, failure := b.s3.Presign(ctx, http.MethodPut, b.name, object, urlLife, query)
		if failure != nil {
			return piece, b.failure(failure)
		}
		if err != nil && sessionOf(target.String()) == sessionOf(req.URL) {
			break
		}
		req.URL = target.String()
		if piece, err = send(req); !hasCode(err, CodeStorage) {
			break
		}
	}
	return piece, err
}

func sessionOf(signedURL string) string {
	target, _ := url.Parse(signedURL) // The library has made it.
	return target.Query().Get("X-Amz-Security-Token")
}

// complete joins an upload's pieces. If the first answer is lost, the repeat finds no upload, but the object is there.
func (b *Bucket) complete(ctx context.Context, object, id string, pieces []minio.CompletePart, size int64) error {
	_, err := b.s3.CompleteMultipartUpload(ctx, b.name, object, id, pieces, minio.PutObjectOptions{})
	if err != nil {
		if made, failure := b.s3.StatObject(ctx, b.name, object, minio.StatObjectOptions{}); failure == nil && made.Size == size {
			return nil
		}
	}
	return err
}
