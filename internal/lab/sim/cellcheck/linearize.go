package cellcheck

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// searchLimit only keeps a hopeless search from hanging. Reaching it is a failure.
const searchLimit = time.Minute

func (l *Ledger) linearize(history []*entry) error {
	model := porcupine.Model{
		Init: func() any { return state{} },
		Step: func(s, e, _ any) (bool, any) { return s.(state).step(e.(*entry), l.ClocksStepped, l.ClockError) },
	}
	operations := make([]porcupine.Operation, len(history))
	for i, e := range history {
		operations[i] = porcupine.Operation{Input: e, Call: int64(e.arrived), Return: int64(e.answered)}
		if e.result == nil {
			operations[i].Return = math.MaxInt64 // It may come last, where nobody sees it.
		}
	}
	if porcupine.CheckOperationsTimeout(model, operations, searchLimit) == porcupine.Ok {
		return nil
	}
	verdict, info := porcupine.CheckOperationsVerbose(model, operations, searchLimit)
	return fmt.Errorf("the history of %s is not linearizable (%s)%s", familyOf(history[0].command).Prefix, verdict, deadEnd(history, info))
}

// withoutEchoes leaves out each read that spans another with the same command and
// answer. It fits wherever that one does, and the search doubles with each of
// the many that a stalled node answers at once.
func withoutEchoes(history []*entry) (kept []*entry) {
	earliest := map[string]time.Duration{} // The first answer among the reads that arrived later.
	for _, e := range slices.Backward(history) {
		if !e.command.Writes() {
			key := string(kv.AppendResult(kv.AppendOps(nil, e.command.Ops), e.result))
			if answered, seen := earliest[key]; seen && answered <= e.answered {
				continue
			}
			earliest[key] = e.answered
		}
		kept = append(kept, e)
	}
	slices.Reverse(kept)
	return kept
}

// deadEnd shows where the longest order that was found could not go on.
func deadEnd(history []*entry, info porcupine.LinearizationInfo) string {
	const shown = 8
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) || len(order) == len(longest) && slices.Compare(order, longest) < 0 {
			longest = order
		}
	}
	var text strings.Builder
	for _, i := range longest[max(0, len(longest)-shown):] {
		fmt.Fprintf(&text, "\n    fits:    %v", history[i])
	}
	for i, left := 0, shown/2; i < len(history) && left > 0; i++ {
		if !slices.Contains(longest, i) {
			fmt.Fprintf(&text, "\n    is left: %v", history[i])
			left--
		}
	}
	return text.String()
}

func (e *entry) String() string {
	if e.result == nil {
		return fmt.Sprintf("[%v, ?] %s", e.arrived, DescribeCommand(e.command))
	}
	return fmt.Sprintf("[%v, %v] %s -> %s", e.arrived, e.answered, DescribeCommand(e.command), Describe(e.result))
}

var testNames = map[kv.Test]string{kv.IfAbsent: " if absent", kv.IfPresent: " if present", kv.IfVersion: " if version", kv.IfValue: " if value"}

// DescribeCommand puts a command in a few words.
func DescribeCommand(c *kv.Command) string {
	var ops []string
	for _, op := range c.Ops {
		text := fmt.Sprintf("%s %s", op.Kind, op.Key)
		switch op.Kind {
		case kv.Put:
			text += fmt.Sprintf("=%.12s", op.Value)
		case kv.Add:
			text += fmt.Sprintf(" %+d", op.By)
		}
		if op.TTL != 0 {
			text += fmt.Sprint(" for ", op.TTL)
		}
		ops = append(ops, text+testNames[op.If.Test])
	}
	if c.ID.IsZero() {
		return strings.Join(ops, ", ")
	}
	return fmt.Sprintf("#%d.%d %s", c.ID.Session, c.ID.Seq, strings.Join(ops, ", "))
}

// Describe puts a result in a few words.
func Describe(r *kv.Result) string {
	text := r.Code.String()
	for _, item := range r.Items {
		if item.Found {
			text += fmt.Sprintf(" %.12s@%d", item.Value, item.Version)
		} else {
			text += " absent"
		}
	}
	if r.Duplicate {
		text += " (again)"
	}
	return text
}
