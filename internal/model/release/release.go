// Package release numbers what nodes store and say to each other, so that a fleet can be upgraded one node at a time.
//
// A build reads every format up to Newest, and writes only those that the fleet has activated. Package upgrade decides
// when that may happen. docs/reference/formats.md has the rules for a change of format.
package release

import (
	"cmp"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// A Protocol stands for all the formats of a release: on disk, between nodes, and between nodes and the cellstone command.
type Protocol int

const (
	// Oldest is the protocol that this build writes until a later one is activated.
	Oldest Protocol = 14

	// Protocol15 gates the formats that were added after a70e083e.
	Protocol15 Protocol = 15

	// Newest is the latest protocol that this build knows.
	Newest Protocol = 15
)

// A Stage is how far a node has come in the fleet's upgrades. Both numbers only rise.
type Stage struct {
	// Fenced is the protocol that a build must know to open the node's folder, or to talk to the node.
	Fenced Protocol `json:"fenced"`

	// Active is the protocol that the node writes. Every node of the fleet has been fenced at it.
	Active Protocol `json:"active"`
}

// Merge returns the earliest stage that is behind neither.
func (s Stage) Merge(other Stage) Stage {
	return Stage{Fenced: max(s.Fenced, other.Fenced, s.Active, other.Active), Active: max(s.Active, other.Active)}
}

// Protocols describes one process.
type Protocols struct {
	Newest Protocol `json:"newest"`
	Stage
}

// CanTalkTo reports whether each of two processes knows all that the other may send.
func (p Protocols) CanTalkTo(other Protocols) bool {
	return min(p.Newest, other.Newest) >= max(p.Fenced, other.Fenced)
}

// Advanced returns the process after it has heard of a stage. It ignores one that its build does not know.
func (p Protocols) Advanced(heard Stage) Protocols {
	if next := p.Merge(heard); next.Fenced <= p.Newest {
		p.Stage = next
	}
	return p
}

// A process is one node, and nearly every package that encodes or dials needs its stage. So that is not passed around.
var own atomic.Pointer[Protocols]

func init() { own.Store(&Protocols{Newest: Newest, Stage: Stage{Fenced: Oldest, Active: Oldest}}) }

// Own describes this process.
func Own() Protocols { return *own.Load() }

// IsActive reports whether this process may write the formats that a protocol added. Only writers may ask: nodes
// activate at different moments, so a reader must always accept both forms.
func IsActive(p Protocol) bool { return own.Load().Active >= p }

// Advance raises this process's stage. The caller has put that stage on the node's disk.
func Advance(to Stage) {
	for old := own.Load(); !own.CompareAndSwap(old, new(old.Advanced(to))); {
		old = own.Load()
	}
}

// name is set by the linker in a release. See scripts/release.
var name string

// Build returns this program's version, and its commit if that is known. Between releases, the version ends with the commit.
var Build = sync.OnceValues(func() (version, commit string) {
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			}
		}
	}
	return cmp.Or(name, version, "(devel)"), commit
})
