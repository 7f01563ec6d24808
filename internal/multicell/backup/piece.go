package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file is the part of a backup that runs in a node.

// MethodUploadPiece asks a node for UploadPiece. It is not logged, because its URL is a secret.
var MethodUploadPiece = adminapi.Declare[PieceRequest, Piece]("backup-upload", adminapi.NeedBackup).Internal()

// A PieceRequest asks a node to read on from a cursor, and to upload those blocks.
type PieceRequest struct {
	URL    string  `json:"url"`
	Cursor Cursor  `json:"cursor"`
	Tally  Tally   `json:"tally"` // Of the file's earlier pieces.
	Size   int     `json:"size"`  // What to upload, unless the part ends first.
	Rate   float64 `json:"rate"`  // In bytes a second.

	Now time.Time `json:"now"` // On the machine that runs the command.
}

// A Piece says how far a file has come.
type Piece struct {
	Cursor Cursor `json:"cursor"`
	Tally  Tally  `json:"tally"`
	Read   int    `json:"read"`           // This piece's bytes before compression.
	ETag   string `json:"etag,omitempty"` // Empty if no rows were left to upload.
}

const (
	usualPiece   = 8 << 20 // Any block fits in it.
	largestPiece = 128 << 20
)

// storage follows no redirect, so rows go only where the command has said.
var storage = sync.OnceValue(func() *http.Client {
	return &http.Client{
		Transport:     newStorageTransport(stallPatience),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
})

// UploadPiece holds the piece in memory, because S3 needs its length and its checksum first.
func UploadPiece(ctx context.Context, f Fleet, req PieceRequest) (Piece, error) {
	if req.Size < usualPiece || req.Size > largestPiece || req.Rate <= 0 {
		return Piece{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "a piece needs a rate, and a size of %d to %d bytes", usualPiece, largestPiece)
	}
	var blocks bytes.Buffer
	piece, err := readPiece(ctx, f, req, &blocks)
	if err == nil && blocks.Len() > 0 {
		piece.ETag, err = putPiece(ctx, req.URL, blocks.Bytes())
	}
	return piece, err
}

// readPiece pads all but a file's last piece, because some services take only pieces of one size. The page that does not
// fit is left to the next piece.
func readPiece(ctx context.Context, f Fleet, req PieceRequest, blocks *bytes.Buffer) (Piece, error) {
	piece := Piece{Cursor: req.Cursor, Tally: req.Tally}
	for pacer, began := newPacer(req.Rate), time.Now(); !piece.Cursor.Done; {
		after := piece.Cursor
		page, err := after.next(ctx, f, pacer, req.Now.Add(time.Since(began)))
		if err != nil {
			return piece, err
		}
		block, room := blockOf(page.Data), req.Size-blocks.Len()
		if len(block) > room-leastPadding {
			err := piece.Tally.write(blocks, padding(room), 0)
			return piece, err
		}
		if err := piece.Tally.write(blocks, block, page.Rows); err != nil {
			return piece, err
		}
		piece.Cursor, piece.Read = after, piece.Read+len(page.Data)
	}
	return piece, nil
}

// passingFaults are the codes of the 4xx answers that do not refuse the upload itself.
var passingFaults = []string{"BadDigest", "IncompleteBody", "OperationAborted", "RequestTimeout", "SlowDown", "Throttling"}

// putPiece reports as unknown whatever another try, or another node, may get past.
func putPiece(ctx context.Context, target string, body []byte) (etag string, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, target, bytes.NewReader(body))
	if err != nil {
		return "", adminapi.Errorf(adminapi.Invalid, "bad_request", "a piece's URL cannot be read")
	}
	sum := md5.Sum(body) // The URL's signature does not cover the body, and every service checks this sum.
	req.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
	resp, err := storage().Do(req)
	if failure, ok := errors.AsType[*url.Error](err); ok { // Its text has the signed URL.
		return "", adminapi.Errorf(adminapi.Unknown, CodeStorage, "a node cannot reach %s: %v", req.URL.Host, failure.Err)
	}
	defer resp.Body.Close()
	if etag = resp.Header.Get("ETag"); resp.StatusCode == http.StatusOK && etag != "" {
		return etag, nil
	}
	var answer struct{ Code, Message string }
	_ = xml.NewDecoder(io.LimitReader(resp.Body, 1<<16)).Decode(&answer) // The status says enough without it.
	kind := adminapi.Refused
	if status := resp.StatusCode; status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError || slices.Contains(passingFaults, answer.Code) {
		kind = adminapi.Unknown
	}
	return "", adminapi.Errorf(kind, CodeStorage, "%s answered a node's upload with %s: %s", req.URL.Host, resp.Status, cmp.Or(answer.Message, answer.Code, "no reason"))
}
