package credentials

import (
	"context"
	"crypto/elliptic"
	"encoding/base64"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

type noPeers struct{ Fleet }

func (noPeers) Circle() gossip.Circle      { return gossip.Circle{} }
func (noPeers) Removals() []access.Removal { return nil }
func (noPeers) CellID() string             { return "" }
func (noPeers) HasJoined() bool            { return true }

func (noPeers) FindNode(context.Context, string) error { return nil }

func openLoneSigner(t *testing.T) (*Manager, *ca.Authority) {
	authority, dir := newAuthority(t)
	w := openSigner(t, dir, t.TempDir(), &testClock{agreed: true})
	w.fleet = noPeers{}
	close(w.caughtUp)
	return w, authority
}

// Each `node remove` ends every join token, so a fleet that replaces 30 machines a day makes 10,000 within a year.
func TestTokensThatExpiredLongAgoDoNotKeepNodesFromJoining(t *testing.T) {
	w, _ := openLoneSigner(t)
	var old access.Keyring
	for i := range 10_000 {
		made := time.Now().Add(-year + time.Duration(i)*24*time.Hour/30)
		old.Tokens = append(old.Tokens, access.Record{
			Hash: access.Hash(fmt.Sprint(i)), Name: fmt.Sprint("join-", i), Roles: []access.Role{access.RoleJoin}, Created: made, Expires: made.Add(time.Hour),
		})
	}
	w.learn(access.Keyring{}.Merge(old))
	if _, err := w.register(adminapi.TokenRequest{Name: "next", Roles: []string{"join"}, TTL: time.Hour, Hash: access.Hash("next")}); err != nil {
		t.Errorf("all those tokens expired over a month ago, and a new one is refused: %v", err)
	}
}

func TestTokensThatNeverExpireLeaveRoomForOthers(t *testing.T) {
	w, _ := openLoneSigner(t)
	var old access.Keyring
	for i := range maxTokens {
		old.Tokens = append(old.Tokens, access.Record{Hash: access.Hash(fmt.Sprint(i)), Name: fmt.Sprint("shop-", i), Revoked: true})
	}
	w.learn(access.Keyring{}.Merge(old))
	create := func(role string, ttl time.Duration) error {
		_, err := w.register(adminapi.TokenRequest{Name: role, Roles: []string{role}, TTL: ttl, Hash: access.Hash(role)})
		return err
	}
	for _, role := range []string{"join", "admin"} {
		if err := create(role, time.Hour); err != nil {
			t.Errorf("a token with the role %s and a ttl is refused: %v", role, err)
		}
	}
	if create("look", 0) == nil {
		t.Error("the keyring has no bound")
	}
}

// claimsAt describes a lease that a scheduler granted at some time, as engine.Shard.epochAfter numbers it.
func claimsAt(granted time.Time) fence.Claims {
	epoch := job.LeaseEpoch(1<<38 + granted.Sub(time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC))/(10*time.Millisecond))
	return fence.Claims{
		Holder:     fence.Holder{Cell: "east-1", Task: job.TaskID{Job: "shop"}, Epoch: epoch},
		Delegation: job.Delegation{Tables: job.TableAccess{Write: []string{access.AllTables}}},
	}
}

func TestAnExpiredCertificateSignsNoTokenForALaterLease(t *testing.T) {
	w, authority := openLoneSigner(t)
	issued := time.Now().Add(-year)
	old := signedCredentials(t, authority, issued, usualLifetime)
	if _, err := w.Check(old.Endorse(claimsAt(issued.Add(time.Hour)).Encode() + ".0")); err != nil {
		t.Errorf("a task that has run for a year has lost its token: %v", err)
	}
	if grant, err := w.Check(old.Endorse(claimsAt(time.Now()).Encode() + ".0")); err == nil {
		t.Errorf("a certificate that expired nine months ago signed a token for today's lease, with write:%v", grant.Tables().Write)
	}
}

// Lease epochs never go back, so they stay ahead once a cell's clocks have been.
func TestATaskKeepsItsTokenThoughItsCellsClocksWereOnceAhead(t *testing.T) {
	w, authority := openLoneSigner(t)
	issued := time.Now().Add(-2 * usualLifetime)
	old := signedCredentials(t, authority, issued, usualLifetime)
	claims := claimsAt(issued.Add(year))
	claims.Granted = job.GrantTime(issued.Add(time.Hour).UnixMicro())
	if _, err := w.Check(old.Endorse(claims.Encode() + ".0")); err != nil {
		t.Errorf("a task that has outlived its node's certificate has lost its token: %v", err)
	}
	claims.Granted = job.GrantTime(time.Now().UnixMicro())
	if _, err := w.Check(old.Endorse(claims.Encode() + ".0")); err == nil {
		t.Error("an expired certificate signed a token for today's lease")
	}
}

// The holder of an old disk signs, today, a token for a lease that is older than the certificate's end. No signature
// shows when it was made, so it is the scheduler that tells the tokens apart. A node serves nothing without its permit.
func TestAnExpiredCertificateSignsNoNewTokenForAnOldLease(t *testing.T) {
	w, authority := openLoneSigner(t)
	issued := time.Now().Add(-year)
	old := signedCredentials(t, authority, issued, usualLifetime)
	board, checkIn := schedulerAt(t, issued.Add(time.Hour))
	order := checkIn().Orders[0]
	claims := fence.Claims{Holder: fence.Holder{Cell: "east-1", Task: order.Task, Epoch: order.Epoch}}
	claims.Tables = job.TableAccess{Read: []string{"catalog"}}
	own := old.Endorse(claims.Encode() + ".0")
	permitFor := func(token string) fence.Answer {
		grant, err := w.Check(token)
		if err != nil {
			return fence.Answer{Superseded: true}
		}
		return board.Permit(grant.Task.Holder)
	}

	if answer := permitFor(own); answer != (fence.Answer{}) {
		t.Errorf("before the task's node has reported, the scheduler answers %+v", answer)
	}
	checkIn(job.Report{Task: order.Task, Epoch: order.Epoch, State: job.Running, TokenDigest: job.DigestOfToken(own)})
	wider := claims
	wider.Tables = job.TableAccess{Write: []string{access.AllTables}}
	disguised := wider
	disguised.TokenDigest = job.DigestOfToken(own)
	for what, forged := range map[string]string{
		"with more rights than its own":     wider.Encode() + ".0",
		"that states the digest of its own": disguised.Encode() + ".0",
		"that would outlast a revocation":   claims.Encode() + ".1",
		"with the same claims":              claims.Encode() + ".0",
	} {
		if answer := permitFor(old.Endorse(forged)); !answer.Superseded {
			t.Errorf("an expired certificate signed a new token for a running task, %s: %+v", what, answer)
		}
	}
	if answer := permitFor(own); answer.Left == 0 {
		t.Errorf("the task's own token is refused: %+v", answer)
	}
}

// schedulerAt returns a scheduler that has offered its one node a task, and a function by which that node checks in.
func schedulerAt(t *testing.T, date time.Time) (*engine.Board, func(...job.Report) job.Orders) {
	board := engine.New("east-1", "east", nil, 0).At(0, kv.TimestampOf(date))
	board.SetNodes(&cell.Map{Nodes: []cell.Node{{ID: 1, Name: "b1", Domain: "a", Pool: cell.PoolBatch}}})
	jobShard, err := board.Open(1, 0, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	checkIn := func(reports ...job.Report) job.Orders {
		fitness := job.Fitness{Capacity: job.Resources{CPU: 8 * job.Core, Memory: 8 << 30}}
		visit := board.CheckIn(job.CheckIn{Node: "b1", Fitness: fitness, Reports: reports})
		_, through := jobShard.Changes()
		jobShard.Saved(through)
		jobShard.Confirm(0)
		board.Confirm(0)
		return board.Orders(visit)
	}
	spec := job.Defaults()
	spec.Name = "shop"
	spec.Command = job.Command{"true"}
	if _, err := jobShard.Submit(adminapi.SubmitRequest{Spec: spec}); err != nil {
		t.Fatal(err)
	}
	checkIn()
	board.Place()
	return board, checkIn
}

func TestATasksTokenOutlivesOnlyTheRevocationsThatItsSchedulerKnew(t *testing.T) {
	w, _ := openLoneSigner(t)
	token := w.TaskToken(claimsAt(time.Now()), 1)
	for _, want := range []error{nil, access.ErrTaskToken} {
		w.learn(access.Keyring{Jobs: newRemoval("shop")})
		if _, err := w.Check(token); err != want {
			t.Errorf("after %d revocations: got %v, want %v", w.Revocations("shop"), err, want)
		}
	}
}

// A node keeps a forwarder for each spelling, and has 256 for all tasks together.
func TestATasksTokenHasOneSpelling(t *testing.T) {
	w, _ := openLoneSigner(t)
	pin, accepted := w.creds.Load().Pin(), 0
	for range 20 {
		token := strings.TrimSuffix(w.TaskToken(claimsAt(time.Now()), 0), pin.Seal(""))
		for i := range 50 {
			if _, err := w.Check(pin.Seal(fmt.Sprint(token, "!", i))); err == nil {
				accepted++
			}
		}
		if _, err := w.Check(pin.Seal(token)); err != nil {
			t.Fatal(err)
		}
		if _, err := w.Check(pin.Seal(withNegatedSignature(token))); err == nil {
			t.Error("the other form of the signature was accepted")
		}
	}
	if accepted > 0 {
		t.Errorf("%d of 1000 tokens were accepted with something added", accepted)
	}
}

// withNegatedSignature turns the ECDSA signature (r, s) into (r, -s), which is just as valid.
func withNegatedSignature(token string) string {
	start := strings.LastIndexByte(token, '.') + 1
	signature, _ := base64.RawURLEncoding.DecodeString(token[start:])
	s := signature[len(signature)-32:]
	new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(s)).FillBytes(s)
	return token[:start] + base64.RawURLEncoding.EncodeToString(signature)
}

func TestAClockThatIsAheadForgetsNoToken(t *testing.T) {
	for _, c := range []struct {
		tokens int
		agreed bool
	}{{maxTokens, false}, {10, true}} {
		_, dir := newAuthority(t)
		w := openSigner(t, dir, t.TempDir(), &testClock{offset: year, agreed: c.agreed})
		var valid access.Keyring
		for i := range c.tokens {
			valid.Tokens = append(valid.Tokens, access.Record{Hash: access.Hash(fmt.Sprint(i)), Expires: time.Now().Add(time.Hour)})
		}
		w.learn(access.Keyring{}.Merge(valid))
		if kept := len(w.ring.get().Tokens); kept < c.tokens {
			t.Errorf("%d of %d tokens were kept", kept, c.tokens)
		}
	}
}

// A restore does not undo a removal, and the restored cell needs the replicas of the node that was removed.
func TestARemovedNodeSaysHowToReturnWithItsData(t *testing.T) {
	w, _ := openLoneSigner(t)
	w.informed.Store(true)
	w.learn(access.Keyring{Removals: []access.Removal{{Name: w.cfg.Node, ID: "1"}}})
	if err := w.renew(t.Context()); err == nil || !strings.Contains(err.Error(), "delete only "+w.credentialsPath()) {
		t.Errorf("the node says: %v", err)
	}
}
