package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file is the part of a backup that runs in a node.

// MethodUploadPiece asks a node for UploadPiece. It is not logged, because its URL is a secret.
var MethodUploadPiece = adminapi.Declare[PieceRequest, Piece]("backup-upload", adminapi.NeedAdmin).Internal()

// A PieceRequest asks a node to read on from a cursor, and to upload those blocks.
type PieceRequest struct {
	URL    string  `json:"url"`
	Cursor Cursor  `json:"cursor"`
	Tally  Tally   `json:"tally"` // Of the file's earlier pieces.
	Size   int     `json:"size"`  // The least to upload, unless the part ends first.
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
	largestPiece  = 128 << 20
	uploadTimeout = 10 * time.Minute
)

// storage follows no redirect, so rows go only where the command has said.
var storage = &http.Client{
	Timeout:       uploadTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// UploadPiece holds the piece in memory, because S3 needs its length first.
func UploadPiece(ctx context.Context, f Fleet, req PieceRequest) (piece Piece, err error) {
	if req.Size <= 0 || req.Size > largestPiece || req.Rate <= 0 {
		return piece, adminapi.Errorf(adminapi.Invalid, "bad_request", "a piece needs a rate, and a size of up to %d bytes", largestPiece)
	}
	piece = Piece{Cursor: req.Cursor, Tally: req.Tally}
	var blocks bytes.Buffer
	for pacer, began := newPacer(req.Rate), time.Now(); !piece.Cursor.Done && blocks.Len() < req.Size; {
		page, err := piece.Cursor.next(ctx, f, pacer, req.Now.Add(time.Since(began)))
		if err == nil {
			err = piece.Tally.write(&blocks, page.Data, page.Rows)
		}
		if err != nil {
			return piece, err
		}
		piece.Read += len(page.Data)
	}
	if blocks.Len() > 0 {
		piece.ETag, err = putPiece(ctx, req.URL, &blocks)
	}
	return piece, err
}

// putPiece reports as unknown whatever another try, or another node, may get past.
func putPiece(ctx context.Context, target string, body *bytes.Buffer) (etag string, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, target, body)
	if err != nil {
		return "", adminapi.Errorf(adminapi.Invalid, "bad_request", "a piece's URL cannot be read")
	}
	resp, err := storage.Do(req)
	if failure, ok := errors.AsType[*url.Error](err); ok { // Its text has the signed URL.
		return "", adminapi.Errorf(adminapi.Unknown, CodeStorage, "a node cannot reach %s: %v", req.URL.Host, failure.Err)
	}
	defer resp.Body.Close()
	if etag = resp.Header.Get("ETag"); resp.StatusCode == http.StatusOK && etag != "" {
		return etag, nil
	}
	var answer struct{ Code, Message string }
	_ = xml.NewDecoder(io.LimitReader(resp.Body, 1<<16)).Decode(&answer) // The status says enough without it.
	kind := adminapi.Unknown
	if resp.StatusCode == http.StatusForbidden || resp.StatusCode == http.StatusNotFound {
		kind = adminapi.Refused
	}
	return "", adminapi.Errorf(kind, CodeStorage, "%s answered a node's upload with %s: %s", req.URL.Host, resp.Status, cmp.Or(answer.Message, answer.Code, "no reason"))
}
