package internal_test

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

// A family is the constants that share one place in a format. It has all those of the block that declares its first, and all
// those of the same named type.
type family struct {
	first, place string
	flags        bool // No two may share a bit. Otherwise, no two may be equal.
}

var families = []family{
	{"backup.plainFormat", "A backup's format", false},

	{"tree.Applied", "The store's sections", false},
	{"checkpoint.sectionRows", "A checkpoint's sections", false},
	{"checkpoint.rowLive", "A checkpoint's rows", false},
	{"raftlog.recordFormat", "The log's records", false},
	{"replica.entryEffects", "Log entries", false},
	{"eval.effectsClearSlot", "An entry's effects", true},
	{"eval.changeDeleted", "A change in an entry", true},
	{"eval.Unassigned", "A span's mode", false},
	{"eval.withEpochSum", "A range's span", true},
	{"eval.followerLost", "A span's follower", true},
	{"eval.withKeeper", "A span's keepers", true},
	{"eval.deleteLogSecondSlot", "A span's delete log", true},
	{"eval.windowExtended", "A range's retry window, above its slot", true},
	{"eval.recordExpires", "A retry record", true},
	{"eval.inRows", "A salvage's place", false},
	{"sharedtable.formTagged", "A shared table's keys", false},
	{"inventory.Held", "A cart's state", false},
	{"inventory.recordSealed", "A cart's record", true},
	{"inventory.firstRepairMark", "A shard's rows `open` and `settled`, above its loss epochs", false},
	{"changefeed.Written", "A feed's changes", false},
	{"changefeed.beginning", "A feed's steps", false},
	{"changefeed.goesOn", "A feed's verdicts", false},
	{"changefeed.noScan", "A feed's scan", false},
	{"changefeed.flagCartsOnly", "A feed's settings", true},
	{"loan.granted", "A loan's stage", false},
	{"stream.shipmentIsPage", "A shipment in a stream's segment", true},
	{"stream.beginsBatch", "A row of a keeper's log", true},

	{"wire.KindHello", "Frames", false},
	{"kv.commandHasID", "A command", true},
	{"kv.Get", "Operations", false},
	{"kv.opHasValue", "An operation's fields", true},
	{"kv.Always", "Conditions", false},
	{"kv.OK", "A result's code", false},
	{"kv.resultMore", "A result", true},
	{"kv.itemFound", "A result's item", true},
	{"message.kindRaft", "Messages between peers", false},
	{"snapshot.Offer", "A snapshot's steps", false},
	{"message.snapshotNeeded", "A snapshot's message", true},
	{"liveness.NoCrowd", "A heartbeat's crowd", false},
	{"admission.Easy", "A node's load", false},
	{"celltime.Unconfirmed", "A cell time's standing", false},
	{"fleet.FromSpanManager", "A lease's source", false},
	{"reportdiff.inserted", "An edit of a report; each of its numbers takes a bit from firstNumber on", true},
}

var (
	// versionName matches the constants that number a whole format.
	versionName = regexp.MustCompile(`^release\.(Oldest|Newest)$|^wire\.ClientVersion$|\.format(Version)?$|Format$`)

	// summaryName matches those that sum a family up, and are no members of it.
	summaryName = regexp.MustCompile(`Flags$|^eval\.spanBits$|^kv\.codeCount$|^snapshot\.LastStep$`)

	// widths names the constant that counts the sections, for those that begin a run of them.
	widths = map[string]string{"tree.Retries": "eval.AllSlots", "tree.Packs": "eval.Slots", "tree.Deletes": "eval.DeleteSlots"}

	// inMemory has the first of each block of flags that is neither stored nor sent.
	inMemory = strings.Fields(`redis.readsValues replica.markNeeded`)
)

// A number is an integer constant.
type number struct {
	name  string
	value uint64
	typed types.Type   // Nil unless its type has a name.
	block *ast.GenDecl // That declares it.
	isBit bool         // Its expression shifts by iota.
}

// TestPinnedFormatNumbers lists the versions, sections, kinds and flags of all formats, and refuses one that is used twice.
func TestPinnedFormatNumbers(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	s := readNode(t)
	s.Import(module + "internal/multicell/backup")
	s.Import(module + "internal/deploy")
	all := s.numbers()
	named := func(name string) number {
		i := slices.IndexFunc(all, func(n number) bool { return n.name == name })
		if i < 0 {
			t.Fatalf("there is no constant %s", name)
		}
		return all[i]
	}

	listed, lines := map[*ast.GenDecl]bool{}, []string{}
	for _, family := range families {
		first := named(family.first)
		members := slices.DeleteFunc(slices.Clone(all), func(n number) bool {
			return n.block != first.block && (n.typed == nil || n.typed != first.typed) || summaryName.MatchString(n.name)
		})
		for _, n := range members {
			listed[n.block] = true
			for i := uint64(1); widths[n.name] != "" && i < named(widths[n.name]).value; i++ {
				members = append(members, number{name: fmt.Sprint(n.name, " + ", i), value: n.value + i})
			}
		}
		slices.SortStableFunc(members, func(a, b number) int { return cmp.Compare(a.value, b.value) })
		lines = append(lines, family.place)
		for i, n := range members {
			lines = append(lines, fmt.Sprintf("  %#-10x %s", n.value, n.name))
			for _, earlier := range members[:i] {
				if n.value == earlier.value || family.flags && n.value&earlier.value != 0 {
					t.Errorf("%s: %s (%#x) and %s (%#x) collide", family.place, earlier.name, earlier.value, n.name, n.value)
				}
			}
		}
	}
	f.Linef("Versions")
	for _, n := range all {
		if versionName.MatchString(n.name) && !listed[n.block] {
			f.Linef("  %-10d %s", n.value, n.name)
		}
		if n.isBit && !listed[n.block] && !summaryName.MatchString(n.name) && !slices.Contains(inMemory, n.name) {
			t.Errorf("%s begins a block of flags; add it to families if they are stored or sent, and otherwise to inMemory", n.name)
		}
	}
	f.Linef("%s", strings.Join(lines, "\n"))
}

// numbers returns the integer constants at the top level of each package, in order of name.
func (s *schema) numbers() (all []number) {
	for _, file := range s.files {
		for _, declaration := range file.Decls {
			block, ok := declaration.(*ast.GenDecl)
			if !ok || block.Tok != token.CONST {
				continue
			}
			for _, spec := range block.Specs {
				spec := spec.(*ast.ValueSpec)
				isBit := len(spec.Values) == 1 && regexp.MustCompile(`<< \(?iota`).MatchString(types.ExprString(spec.Values[0]))
				for _, ident := range spec.Names {
					c := s.info.Defs[ident].(*types.Const)
					if c.Val().Kind() != constant.Int {
						continue
					}
					n := number{name: nameOf(c), block: block, isBit: isBit}
					if n.value, _ = constant.Uint64Val(c.Val()); c.Name() == "_" {
						n.name = "(reserved)"
					}
					if named, ok := c.Type().(*types.Named); ok {
						n.typed = named
					}
					all = append(all, n)
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b number) int { return cmp.Compare(a.name, b.name) })
	return all
}
