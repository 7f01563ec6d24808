package adminapi

import (
	"context"
	"time"
)

// The methods about tokens.
var (
	MethodCreateToken = Declare[TokenRequest, TokenChange]("create-token", NeedAdmin).Logged("token create")
	MethodRevokeToken = Declare[TokenName, TokenChange]("revoke-token", NeedAdmin).Logged("token revoke")
	MethodRevokeTasks = Declare[TokenName, TokenChange]("revoke-tasks", NeedAdmin).Logged("token revoke --job")
	MethodRevokeNode  = Declare[TokenName, TokenChange]("revoke-node", NeedAdmin).Logged("token revoke --node")
	MethodTokens      = Declare[None, []Token]("tokens", NeedAdmin)
)

// CodeRemoved is the answer to a node that was removed from the fleet.
const CodeRemoved = "node_removed"

// TokenRequest registers a token. Its caller makes the token up, and sends only the hash.
type TokenRequest struct {
	Name  string        `json:"name"`
	Roles []string      `json:"roles"`
	TTL   time.Duration `json:"ttl_ns,omitempty"` // Zero for ever.
	Hash  string        `json:"hash"`
}

// TokenName names a token, a job or a node, or gives a token's ID.
type TokenName struct {
	Name string `json:"name"`
}

// A Token describes a token, but does not give it away.
type Token struct {
	ID      string    `json:"id,omitempty"`
	Name    string    `json:"name"`
	Roles   []string  `json:"roles,omitempty"`
	Created time.Time `json:"created,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
	State   string    `json:"state"`
}

// A TokenChange says how far a change has spread.
type TokenChange struct {
	Token

	// Unreached names the nodes and cells that did not answer. They learn of the
	// change within seconds of being back in touch.
	Unreached []string `json:"unreached"`

	Signers []string `json:"signers,omitempty"` // For a join token: where a new node gets its certificate.
}

// CreateToken returns once every node that answers accepts the token.
func (c Client) CreateToken(ctx context.Context, req TokenRequest) (TokenChange, error) {
	return MethodCreateToken.Call(ctx, c, req)
}

// RevokeToken returns once every node that answers has hung up on the token's holders.
func (c Client) RevokeToken(ctx context.Context, name string) (TokenChange, error) {
	return MethodRevokeToken.Call(ctx, c, TokenName{name})
}

// RevokeTasks is RevokeToken, for all the tokens that a job's tasks have been given so far.
func (c Client) RevokeTasks(ctx context.Context, job string) (TokenChange, error) {
	return MethodRevokeTasks.Call(ctx, c, TokenName{job})
}

// RevokeNode is RevokeToken, for all the certificates that have been given so far to a
// node, which is named as CELL/NODE. It does not need that cell.
func (c Client) RevokeNode(ctx context.Context, node string) (TokenChange, error) {
	return MethodRevokeNode.Call(ctx, c, TokenName{node})
}

// Tokens lists the tokens, oldest first.
func (c Client) Tokens(ctx context.Context) ([]Token, error) {
	return MethodTokens.Call(ctx, c, nil)
}
