package deploy

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/atomicfile"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	recordFile   = "deployment.json"
	recordFormat = 1
	authorityDir = "authority"
	nodesDir     = "nodes"

	// leastTokenLife is the time that an operator has, after Prepare, to start the nodes.
	leastTokenLife = ca.FirstTokensLast / 2
)

// A Folder holds what the operator's workstation keeps of a fleet: its authority, its first tokens, and each node's files.
type Folder struct {
	dir string
	record
}

// A record is the folder's own file. internal/auth/access/FORMAT.md describes it.
type record struct {
	Format      int       `json:"format"`
	AdminToken  string    `json:"admin_token"` // Empty until the folder is prepared.
	JoinToken   string    `json:"join_token"`
	JoinExpires time.Time `json:"join_expires"`

	// Founded lists the cells that are never founded again. One that lost its disks would otherwise come back empty.
	Founded []string `json:"founded"`
}

// OpenFolder reads a fleet's folder, which may be missing or empty. It refuses one that holds other files.
func OpenFolder(dir string) (*Folder, error) {
	f, path := &Folder{dir: dir}, filepath.Join(dir, recordFile)
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if entries, _ := os.ReadDir(dir); len(entries) > 0 {
			return nil, fmt.Errorf("%s is not empty, and has no %s", dir, recordFile)
		}
	case err != nil:
		return nil, err
	case json.Unmarshal(text, &f.record) != nil || f.Format != recordFormat:
		return nil, fmt.Errorf("%s is damaged, or its format is not %d", path, recordFormat)
	}
	return f, nil
}

func (f *Folder) save() error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	f.Format = recordFormat
	text, _ := json.MarshalIndent(f.record, "", "  ") // Plain data.
	return atomicfile.Replace(filepath.Join(f.dir, recordFile), text, 0o600)
}

// NodeDir returns the folder whose contents belong in a node's /etc/cellstone.
func (f *Folder) NodeDir(name string) string { return filepath.Join(f.dir, nodesDir, name) }

// NoteFounded records that a cell exists.
func (f *Folder) NoteFounded(cell string) error {
	f.Founded = append(f.Founded, cell)
	return f.save()
}

// MakeFirstTokens makes the authority and the tokens of a fleet that is yet to be founded. It keeps those that will last.
func (f *Folder) MakeFirstTokens(now time.Time) error {
	if f.JoinExpires.Sub(now) >= leastTokenLife {
		return nil
	}
	if err := f.save(); err != nil { // This marks the folder as a fleet's, in case a later step fails.
		return err
	}
	dir := filepath.Join(f.dir, authorityDir)
	authority, _, err := ca.Init(dir, now)
	if err != nil {
		return err
	}
	if f.AdminToken, err = authority.AdminToken(dir, now); err != nil {
		return err
	}
	f.JoinExpires = now.Add(ca.FirstTokensLast).UTC().Truncate(time.Second)
	if f.JoinToken, err = authority.JoinToken(dir, now, f.JoinExpires); err != nil {
		return err
	}
	return f.save()
}

// RenewJoinToken asks a node of a running fleet for a new join token, unless the folder's is valid and will last.
func (f *Folder) RenewJoinToken(ctx context.Context, node adminapi.Client, now time.Time) error {
	tokens, err := node.Tokens(ctx)
	id := access.Record{Hash: access.Hash(f.JoinToken)}.ID()
	valid := slices.ContainsFunc(tokens, func(t adminapi.Token) bool { return t.ID == id && t.State == string(access.Valid) })
	if err != nil || valid && f.JoinExpires.Sub(now) >= leastTokenLife {
		return err
	}
	token := access.Mint(rand.Text(), wire.PinIn(node.Token))
	made, err := node.CreateToken(ctx, adminapi.TokenRequest{
		Name: "new-nodes-" + rand.Text()[:8], Roles: []string{string(access.RoleJoin)}, TTL: ca.FirstTokensLast, Hash: access.Hash(token),
	})
	if err != nil {
		return err
	}
	f.JoinToken, f.JoinExpires = token, made.Expires
	return f.save()
}

// WriteNodes writes every node's files, and deletes those of nodes that are no longer described.
func (f *Folder) WriteNodes(cells []Cell) error {
	if _, err := ca.Load(filepath.Join(f.dir, authorityDir)); err != nil { // The signers' copies may be the only ones left.
		return err
	}
	if err := os.RemoveAll(filepath.Join(f.dir, nodesDir)); err != nil {
		return err
	}
	for _, c := range cells {
		for i := range c.Nodes {
			if err := f.writeNode(cells, c, i); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Folder) writeNode(cells []Cell, c Cell, i int) error {
	text, err := nodeFile(cells, c, i, f.JoinToken)
	if err != nil {
		return err
	}
	dir := f.NodeDir(c.Nodes[i].Name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "node.yaml"), text, 0o600); err != nil || !isSigner(cells, c, i) {
		return err
	}
	return ca.Copy(filepath.Join(f.dir, authorityDir), filepath.Join(dir, authorityDir))
}
