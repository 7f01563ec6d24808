package history

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

// A story is a hand-made record. Its calls come one after another, unless moved.
type story struct{ Record }

func (s *story) call(outcome Outcome, items []Item, ops ...Op) *Call {
	at := time.Duration(10 * (len(s.Calls) + 1))
	s.Calls = append(s.Calls, Call{
		Request: int(at), Caller: "c", Ops: ops, Sent: at, Returned: at + 5, Answer: Answer{Outcome: outcome, Items: items},
	})
	return &s.Calls[len(s.Calls)-1]
}

func (s *story) put(key, value string, version int64) *Call {
	return s.call(OK, []Item{{Found: true, Version: version}}, Op{Kind: Put, Key: key, Value: value})
}

func (s *story) unanswered(outcome Outcome, key, value string) *Call {
	return s.call(outcome, nil, Op{Kind: Put, Key: key, Value: value})
}

func (s *story) get(key, value string, version int64) *Call {
	return s.call(OK, []Item{{Found: value != "", Value: value, Version: version}}, Op{Kind: Get, Key: key})
}

func (s *story) add(key string, by int64, sum string, version int64) *Call {
	return s.call(OK, []Item{{Found: true, Value: sum, Version: version}}, Op{Kind: Add, Key: key, By: by, Guarded: true})
}

func (s *story) scan(prefix string, items ...Item) *Call {
	return s.call(OK, items, Op{Kind: Scan, Key: prefix, Limit: 10})
}

const sale = "{r" + saleMark + "1}"

func (s *story) buy(order string, version int64) {
	s.call(OK, []Item{{Found: true, Value: "0", Version: version}, {Found: true, Version: version}},
		Op{Kind: Add, Key: sale + stockKey, By: -1, Guarded: true}, Op{Kind: Put, Key: sale + order, Value: order})
}

func found(key, value string, version int64) Item { return Item{true, key, value, version} }

// Each story lists every check that it must fail, apart from NoProgress.
var stories = map[string]struct {
	tell  func(*story)
	fails []Check
}{
	"a read that overlaps a write sees either value": {tell: func(s *story) {
		s.put("k", "a", 1)
		s.put("k", "b", 2).Returned = 100
		s.get("k", "a", 1)
		s.get("k", "b", 2)
	}},
	"an unknown write lands late, or never": {tell: func(s *story) {
		s.unanswered(Unknown, "k", "a")
		s.unanswered(Unknown, "k", "b")
		s.get("k", "", 0)
		s.get("k", "a", 7)
	}},
	"a refused retry leaves the write unknown": {tell: func(s *story) {
		s.unanswered(Unknown, "k", "a")
		s.unanswered(Refused, "k", "a").Request = 10
		s.get("k", "a", 7)
	}},
	"a retry learns of a write that others have seen and replaced": {tell: func(s *story) {
		s.unanswered(Unknown, "k", "a")
		s.get("k", "a", 1)
		s.put("k", "b", 2)
		s.put("k", "a", 1).Request = 10
		s.get("k", "b", 2)
	}},
	"a stale read": {func(s *story) {
		s.put("k", "a", 1)
		s.put("k", "b", 2)
		s.get("k", "a", 1)
	}, []Check{NotLinearizable, VersionFell}},
	"a read of a write that then never commits": {func(s *story) {
		s.unanswered(Unknown, "k", "a")
		s.get("k", "a", 1)
		s.get("k", "", 0)
	}, []Check{NotLinearizable}},
	"a lost write": {func(s *story) {
		s.put("k", "a", 1)
		s.get("k", "", 0)
	}, []Check{NotLinearizable, WriteLost}},
	"a deleted key returns": {func(s *story) {
		s.put("k", "a", 1)
		s.call(OK, []Item{{Found: true}}, Op{Kind: Delete, Key: "k"})
		s.get("k", "a", 1)
	}, []Check{NotLinearizable}},
	"a version falls across a delete": {func(s *story) {
		s.put("k", "a", 5)
		s.call(OK, []Item{{Found: true}}, Op{Kind: Delete, Key: "k"})
		s.put("k", "b", 4)
	}, []Check{NotLinearizable, VersionFell}},
	"two values share a version": {func(s *story) {
		s.put("k", "a", 5)
		s.put("k", "b", 5)
	}, []Check{NotLinearizable, VersionFell}},
	"a condition passes on an old version": {func(s *story) {
		s.put("k", "a", 1)
		s.put("k", "b", 2)
		s.put("k", "c", 3).Ops[0].IfVersion = 1
	}, []Check{NotLinearizable}},
	"a condition fails although it holds": {func(s *story) {
		s.put("k", "a", 1)
		s.call(Failed, []Item{{Found: true, Value: "a", Version: 1}}, Op{Kind: Put, Key: "k", Value: "b", IfValue: "a"})
	}, []Check{NotLinearizable}},
	"half of a transaction": {func(s *story) {
		s.call(Unknown, nil, Op{Kind: Put, Key: "{t}a", Value: "x"}, Op{Kind: Put, Key: "{t}b", Value: "x"})
		s.scan("{t}", found("{t}a", "x", 1))
	}, []Check{NotLinearizable}},
	"a scan out of order": {func(s *story) {
		s.put("{t}a", "x", 1)
		s.put("{t}b", "y", 2)
		s.scan("{t}", found("{t}b", "y", 2), found("{t}a", "x", 1))
	}, []Check{NotLinearizable}},
	"a retry is applied again": {func(s *story) {
		s.add("n", 1, "1", 1)
		s.add("n", 1, "2", 2).Request = 10
	}, []Check{RetryDiffered}},
	"a write whose reply was lost is applied twice": {func(s *story) {
		s.call(Unknown, nil, Op{Kind: Add, Key: "n", By: 1})
		s.add("n", 1, "2", 2).Request = 10
	}, []Check{NotLinearizable}},
	"a refused write appears": {func(s *story) {
		s.unanswered(Refused, "k", "a")
		s.get("k", "a", 1)
	}, []Check{NotLinearizable, RefusalApplied}},
	"a value is damaged": {func(s *story) {
		s.put("k", "a", 1)
		s.get("k", "A", 1)
	}, []Check{NotLinearizable, ValueInvented, VersionFell, WriteLost}},
	"the last unit is sold once": {tell: func(s *story) {
		s.add(sale+stockKey, 1, "1", 1)
		s.buy("order-1", 2)
		s.scan(sale, found(sale+"order-1", "order-1", 2), found(sale+stockKey, "0", 2)).Final = true
	}},
	"the last unit is sold twice": {func(s *story) {
		s.add(sale+stockKey, 1, "1", 1)
		s.buy("order-1", 2)
		s.buy("order-2", 3)
		s.scan(sale, found(sale+"order-1", "order-1", 2), found(sale+"order-2", "order-2", 3), found(sale+stockKey, "0", 3)).Final = true
	}, []Check{NotLinearizable, StockNotConserved}},
	"a minority answers": {func(s *story) {
		s.Faults = []Fault{{Name: "cut", End: 100, Stranded: []string{"c"}}}
		s.put("k", "a", 1)
	}, []Check{MinorityAnswered}},
	"a call outlasts the cut": {tell: func(s *story) {
		s.Faults = []Fault{{Name: "cut", End: 12, Stranded: []string{"c"}}}
		s.put("k", "a", 1)
	}},
	"a good request is called invalid": {func(s *story) { s.unanswered(Invalid, "k", "a") }, []Check{RequestRejected}},
	"a call hangs":                     {func(s *story) { s.put("k", "a", 1).Returned = time.Hour }, []Check{CallHung}},
}

func TestEachCheckCanFail(t *testing.T) {
	for name, c := range stories {
		var s story
		c.tell(&s)
		verdict := s.Check()
		var failed []Check
		for _, f := range verdict.Findings {
			if f.Check != NoProgress {
				failed = append(failed, f.Check)
			}
		}
		if slices.Sort(failed); !slices.Equal(failed, c.fails) {
			t.Errorf("%s: want %v, got:\n%v", name, c.fails, verdict.Findings)
		}
	}
}

func soundStory() *story {
	s := &story{Record{Header: Header{Version: formatVersion}, Faults: []Fault{{Name: "kill", Start: 1, End: 2}}}}
	s.put("k", "a", 1)
	s.get("k", "a", 1)
	s.get("k", "a", 1).Final = true
	return s
}

func TestARecordThatShowsNothingDoesNotPass(t *testing.T) {
	if verdict := soundStory().Check(); !verdict.Passed {
		t.Fatal(verdict.Findings)
	}
	for name, spoil := range map[string]func(*story){
		"no calls":            func(s *story) { s.Calls = nil },
		"no read under load":  func(s *story) { s.Calls[1].Answer = Answer{Outcome: Refused} },
		"no read at the end":  func(s *story) { s.Calls[2].Answer = Answer{Outcome: Refused} },
		"a write never ended": func(s *story) { s.unanswered(Unknown, "k", "b") },
	} {
		s := soundStory()
		if spoil(s); !s.Check().Findings.Has(NoProgress) {
			t.Errorf("it passed with %s", name)
		}
	}
}

func TestSaveAndLoad(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "record"), &soundStory().Record
	if err := want.Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	for _, text := range []string{"", "{", `{"header":{"version":4}}`, `{"fault":{}}`, `{"header":{"version":1}} {"call":{}}`} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil {
			t.Errorf("%q was taken for a record", text)
		}
	}
}
