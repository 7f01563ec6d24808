// Package fault injects network, disk and clock faults into the processes of a local
// fleet, without root and without a proxy between them.
//
// The fleet's owner writes Rules to a file. Each process wraps its dialer and
// its file system with an Injector, which obeys that file. A change is in force
// in every process by the time Write returns, even in one that is paused.
package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"time"
)

const formatVersion = 1

// Rules are the faults in force. The zero Rules inject none.
type Rules struct {
	Names map[string]string `json:"names,omitempty"` // The node at each address.
	Cuts  []Cut             `json:"cuts,omitempty"`
	Disks map[string]Disk   `json:"disks,omitempty"` // By node name.

	// Clocks says how far ahead the wall clock of a node is, by node name.
	Clocks map[string]time.Duration `json:"clock_offsets_ns,omitempty"`

	// Of the Links between two nodes, the last one counts.
	Links []Linkage `json:"links,omitempty"`

	// Losses has the share of packets that a node's own link loses each way, by node name.
	Losses map[string]Loss `json:"losses,omitempty"`

	// Origins are the loopback addresses that nodes dial from, if the kernel has
	// to tell their packets apart.
	Origins map[string]netip.Addr `json:"origins,omitempty"`
}

// A Cut silently stops the traffic between some nodes and others.
type Cut struct {
	Nodes  []string `json:"nodes"`
	From   []string `json:"from,omitempty"`    // Empty for everyone else.
	OneWay bool     `json:"one_way,omitempty"` // Nodes are not heard, but still hear.
}

func (c Cut) stops(sender, receiver string) bool {
	return c.separates(sender, receiver) || !c.OneWay && c.separates(receiver, sender)
}

func (c Cut) separates(near, far string) bool {
	if near == far || !slices.Contains(c.Nodes, near) {
		return false
	}
	if len(c.From) == 0 {
		return !slices.Contains(c.Nodes, far)
	}
	return slices.Contains(c.From, far)
}

// A Disk is what is wrong with one node's disk.
type Disk struct {
	Hang      bool          `json:"hang,omitempty"`          // Writes and syncs wait until this is lifted.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"` // Added to every sync.
	FailSyncs bool          `json:"fail_syncs,omitempty"`    // Syncs return EIO.

	// ReadDelay is added to every read at an offset, which is how the log and the store read once they are open.
	ReadDelay time.Duration `json:"read_delay_ns,omitempty"`

	// FailReads is a pattern for filepath.Match. Reads return EIO in the files whose base names match it.
	FailReads string `json:"fail_reads,omitempty"`

	// WriteRate makes each sync last as long as its file's new bytes would take, at so many bytes a second. Each file
	// has that rate to itself.
	WriteRate uint64 `json:"write_bytes_per_s,omitempty"`

	// Full leaves no free space, whatever the node deletes. Capacity bounds the
	// total size of the files under Dir, so deleting helps.
	Full     bool   `json:"full,omitempty"`
	Capacity uint64 `json:"capacity_bytes,omitempty"`
	Dir      string `json:"dir,omitempty"`
}

// A way is what one edition of the rules does to the bytes that go from one place
// to another.
type way struct {
	edition *edition
	cut     bool
	Link
	slot int // Where on the board its rate is shared.
}

func (w way) clear() bool { return !w.cut && w.Link == Link{} }

func (e *edition) way(sender, receiver string) way {
	w := way{edition: e, cut: slices.ContainsFunc(e.Cuts, func(c Cut) bool { return c.stops(sender, receiver) })}
	for i, l := range e.Links {
		if from, crosses := l.direction(sender, receiver); crosses {
			w.Link, w.slot = l.Link, 2*i+from
		}
	}
	if sender != receiver {
		w.Loss = max(w.Loss, e.Losses[sender], e.Losses[receiver])
	}
	return w
}

type rulesFile struct {
	Version int `json:"version"`
	Rules
}

// Read returns the rules in a file. A missing file holds none.
func Read(path string) (Rules, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Rules{}, nil
	} else if err != nil {
		return Rules{}, err
	}
	var file rulesFile
	if err := json.Unmarshal(data, &file); err != nil {
		return Rules{}, fmt.Errorf("%s: %w", path, err)
	}
	if file.Version != formatVersion {
		return Rules{}, fmt.Errorf("%s has format %d, and this build reads %d", path, file.Version, formatVersion)
	}
	return file.Rules, nil
}

// Write replaces the rules in a file, and puts them in force. Writers must take
// turns.
func Write(path string, rules Rules) error {
	if len(rules.Links) > MaxLinks {
		return fmt.Errorf("at most %d links can be set", MaxLinks)
	}
	data, err := json.MarshalIndent(rulesFile{formatVersion, rules}, "", "  ")
	if err != nil {
		return err
	}
	board, err := openBoard(path)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	board.announce()
	return nil
}
