package localfleet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
)

var slow = fault.Link{Delay: 40 * time.Millisecond, Loss: 0.001, Rate: 1e7}

// planned returns a fleet of which no process runs.
func planned(t *testing.T, cells int) *Fleet {
	f, err := OpenOrCreate(t.TempDir(), Shape{Cells: cells, Nodes: 3, Domains: 3})
	must(t, err)
	return f
}

func setLink(t *testing.T, f *Fleet, a, b string, link fault.Link) Shaping {
	t.Helper()
	shaping, err := f.SetLink(a, b, link)
	must(t, err)
	return shaping
}

func linksOf(t *testing.T, f *Fleet) []fault.Linkage {
	rules, err := fault.Read(f.FaultsFile())
	must(t, err)
	return rules.Links
}

func TestCellsGoRoundTheRegions(t *testing.T) {
	f := planned(t, 4)
	if got := fmt.Sprint(Cells(nodesOf(t, f))); got != "[east-1 west-1 north-1 east-2]" {
		t.Errorf("the cells are %s", got)
	}
	for target, want := range map[string]string{
		"directory": "[directory-east directory-west directory-north directory-east-2 directory-west-2 " +
			"directory-north-2 directory-east-3 directory-west-3 directory-north-3]",
		"west":          "[west-1-n1 west-1-n2 west-1-n3 directory-west directory-west-2 directory-west-3]",
		"east-2/rack-2": "[east-2-n2]",
	} {
		if got := fmt.Sprint(Names(nodesOf(t, f, target))); got != want {
			t.Errorf("%s names %s, want %s", target, got, want)
		}
	}
}

func TestLinksReplaceAndFollowNewCells(t *testing.T) {
	f := planned(t, 3)
	setLink(t, f, "east", "west-1", fault.Link{Delay: time.Second})
	setLink(t, f, "west-1", "east", slow)
	must(t, f.update(func(s *state) error { s.growCell(""); return f.relink(s) }))
	if links := linksOf(t, f); len(links) != 1 || links[0].Link != slow || !slices.Contains(links[0].Nodes[0], "east-2-n1") {
		t.Errorf("the links are %v", links)
	}
	for _, ends := range [][2]string{{"east-1", "east-1"}, {"east", "east-2"}, {"east-1", "south-1"}, {"east-1-n1", "west"}, {"", "west"}} {
		if _, err := f.SetLink(ends[0], ends[1], slow); !errors.Is(err, ErrInvalid) {
			t.Errorf("linking %q: %v", ends, err)
		}
	}
	if must(t, f.Heal()); len(linksOf(t, f)) > 0 {
		t.Error("a link outlived the healing")
	}
}

// A fakeKernel keeps the lines that tc was given, and fails those that it is told to.
type fakeKernel struct {
	lines   []string
	refuses string
}

func withNetem(t *testing.T, f *Fleet, refuses string) *fakeKernel {
	k := &fakeKernel{refuses: refuses}
	f.tc = func(scratch bool, lines ...string) error {
		if !scratch {
			k.lines = append(k.lines, lines...)
		}
		if k.refuses != "" && strings.Contains(strings.Join(lines, "\n"), k.refuses) {
			return errors.New("no")
		}
		return nil
	}
	must(t, f.update(func(s *state) error { s.Kernel.probe(f.tc); return nil }))
	return k
}

// take returns the lines so far, with names for ports and H for the handle.
func (k *fakeKernel) take(nodes []Node) string {
	text := strings.ReplaceAll(strings.Join(k.lines, "\n"), fmt.Sprintf(" %x:", nodes[0].port()&0x7fff), " H:")
	for _, node := range nodes {
		text = strings.ReplaceAll(text, fmt.Sprintf("port %d ", node.port()), "port "+node.Name+" ")
	}
	k.lines = nil
	return text
}

func TestNetemTouchesOnlyTheFleetsPorts(t *testing.T) {
	f := planned(t, 3)
	k, nodes := withNetem(t, f, ""), nodesOf(t, f)
	if shaping := setLink(t, f, "east-1", "west-1", slow); !shaping.Netem || len(linksOf(t, f)) > 0 {
		t.Fatalf("%+v, and the nodes were told %v", shaping, linksOf(t, f))
	}
	const want = `qdisc add dev lo root handle H: htb default 0
class add dev lo parent H: classid H:1 htb rate 100gbit burst 16m cburst 16m quantum 65536
qdisc add dev lo parent H:1 netem limit 116 delay 40000us loss 0.1% rate 10000000bit
class add dev lo parent H: classid H:2 htb rate 100gbit burst 16m cburst 16m quantum 65536
qdisc add dev lo parent H:2 netem limit 116 delay 40000us loss 0.1% rate 10000000bit
filter add dev lo parent H: protocol ip prio 1 u32 match ip src 127.1.0.1/32 match ip dport west-1-n1 0xffff flowid H:1
filter add dev lo parent H: protocol ip prio 1 u32 match ip dst 127.1.0.1/32 match ip sport west-1-n1 0xffff flowid H:2
filter add dev lo parent H: protocol ip prio 1 u32 match ip src 127.2.0.1/32 match ip dport east-1-n1 0xffff flowid H:2
filter add dev lo parent H: protocol ip prio 1 u32 match ip dst 127.2.0.1/32 match ip sport east-1-n1 0xffff flowid H:1`
	if got := regexp.MustCompile(`\n.*(east|west)-1-n[23] .*`).ReplaceAllString(k.take(nodes), ""); got != want {
		t.Errorf("tc was told:\n%s", got)
	}
	for _, end := range []func() error{f.Heal, f.Down} {
		setLink(t, f, "east-1", "west-1", slow)
		k.take(nodes)
		must(t, errors.Join(end(), end()))
		if got := k.take(nodes); got != "qdisc del dev lo root handle H:" {
			t.Errorf("in the end tc was told:\n%s", got)
		}
	}
}

func TestUserSpaceStandsInForNetem(t *testing.T) {
	for _, test := range []struct{ probe, later, reason, last string }{
		{"netem", "", "no netem", ""},
		{"", "add dev lo root", "did not take a queue", "qdisc add dev lo root handle H: htb default 0"},
		{"", "filter", "refused these links", "qdisc del dev lo root handle H:"},
	} {
		f := planned(t, 2)
		k := withNetem(t, f, test.probe)
		k.refuses = test.later
		if shaping := setLink(t, f, "east", "west", slow); shaping.Netem || !strings.Contains(shaping.Reason, test.reason) || len(linksOf(t, f)) != 1 {
			t.Errorf("%+v: got %+v, and the nodes were told %v", test, shaping, linksOf(t, f))
		}
		must(t, f.Heal())
		if lines := strings.Split(k.take(nodesOf(t, f)), "\n"); lines[len(lines)-1] != test.last {
			t.Errorf("%+v: tc was told %q", test, lines)
		}
	}
}
