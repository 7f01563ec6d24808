// Package released checks that today's program opens, whole, what a released version stored.
//
// A fixture is the folder of a local fleet that the released program wrote, and a list of commands with the answers that
// they must get. Package generate made those in testdata, and saw the released program give every answer. They are
// never made again to suit a change: a version that fails a check has lost somebody's data. Their tokens and private keys
// belong to no other fleet.
//
// A fixture does not age. Its nodes' wall clocks are set to just after it was made, and they listen on free ports.
// The addresses that they have stored are in 127.46.0.0/16, where nothing listens.
package released

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
)

// downtime is how long a fixture's fleet seems to have been stopped.
const downtime = 30 * time.Second

// A Fixture is stored as NAME.json, beside its folder in NAME.tar.zst.
type Fixture struct {
	Made   time.Time `json:"made"`
	Holds  []string  `json:"holds,omitempty"` // What the generator found on its disks.
	Checks []Check   `json:"checks"`

	// Expired must hold a day later.
	Expired []Check `json:"expired,omitempty"`

	// Frames are what the released Go client and the released nodes said to each other, once the Checks had passed.
	Frames []Exchange `json:"frames,omitempty"`
}

// checkStart finds where the lines of a fixture's file begin.
var checkStart = regexp.MustCompile(`\{"what":`)

// Save stores the fixture, with the contents of dir, under a path that has no extension.
func (f Fixture) Save(path, dir string) error {
	text, err := json.Marshal(f)
	if err != nil {
		return err
	}
	text = checkStart.ReplaceAll(text, []byte("\n$0"))
	return errors.Join(os.WriteFile(path+".json", append(text, '\n'), 0o644), pack(path+".tar.zst", dir))
}

// Load returns the fixture that was saved under a path, and puts its folder at dir.
func Load(path, dir string) (f Fixture, err error) {
	text, err := os.ReadFile(path + ".json")
	if err != nil {
		return f, err
	}
	if err := json.Unmarshal(text, &f); err != nil {
		return f, err
	}
	return f, unpack(path+".tar.zst", dir)
}

// Start starts a program on the fixture's folder, and makes every check. The caller takes the fleet down.
func (f Fixture) Start(ctx context.Context, program, dir string) (*Running, error) {
	fleet, err := localfleet.Adopt(dir, localfleet.Spec{Binary: program, Tethered: true})
	if err != nil {
		return nil, err
	}
	nodes, err := fleet.Nodes()
	if err != nil {
		return nil, err
	}
	r := &Running{
		Fleet: fleet, Offset: time.Until(f.Made.Add(downtime)),
		fixture: f, shell: Shell{Program: program, Dir: dir}, nodes: localfleet.Names(nodes),
	}
	if err := fleet.SetClock(r.Offset, r.nodes...); err != nil {
		return nil, err
	}
	return r, r.restart(ctx)
}

// A Running fixture has passed its checks once.
type Running struct {
	Fleet  *localfleet.Fleet
	Offset time.Duration // Of its wall clocks.

	fixture Fixture
	shell   Shell
	nodes   []string
}

func (r *Running) restart(ctx context.Context) error {
	if err := r.Fleet.Restart(r.nodes...); err != nil {
		return err
	}
	return r.shell.Check(ctx, r.fixture.Checks)
}

// Finish kills all nodes and makes the checks again, because what an upgrade has carried over must also have been stored.
// It then lets a day pass, with the nodes stopped, since running ones would doubt such a step of their clocks.
func (r *Running) Finish(ctx context.Context) error {
	if err := r.restart(ctx); err != nil {
		return fmt.Errorf("after a second start: %w", err)
	}
	if len(r.fixture.Expired) == 0 {
		return nil
	}
	if err := errors.Join(r.Fleet.Kill(r.nodes...), r.Fleet.SetClock(r.Offset+24*time.Hour, r.nodes...), r.Fleet.Restart(r.nodes...)); err != nil {
		return err
	}
	return r.shell.Check(ctx, r.fixture.Expired)
}

// An Exchange is a frame that a client sent, and the frame that answered it.
type Exchange struct {
	What     string `json:"what"`
	Opening  []byte `json:"opening"` // Of its connection: the magic bytes and the hello.
	Sent     []byte `json:"sent"`
	Received []byte `json:"received"`
}
