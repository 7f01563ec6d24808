package kv

import "fmt"

// An OpKind says what an operation does.
type OpKind uint8

// The values are part of the wire format.
const (
	Get    OpKind = iota + 1 // Read Key.
	Check                    // Only test the condition.
	Put                      // Set Key to Value.
	Delete                   // Remove Key, if it is there.
	Add                      // Add By to the decimal number in Key; a missing key is 0.
	Scan                     // Read up to Limit keys that start with Key and sort after After.

	// These two are for Cellstone's own use; see Internal.
	Control // Value is for the range's evaluator.
	Call    // Value is for the agent that runs where the range is led.

	Expire // Give Key, if it is there, a new TTL, or with zero, none.
	Watch  // As Check, but a missing key has a version too, for IfAbsentSince.
)

// Properties are what code that does not evaluate an operation needs to know about its kind.
type Properties struct {
	Name     string
	ReadsRow bool // It looks up the one row at its key.
	Writes   bool // It can change that row.
	Stores   bool // It can write a value, and so needs disk space.
	TakesTTL bool
	Internal bool // Only Cellstone's own connections may send it.
}

// properties has a row for each kind. The tests of the evaluator, the checkers and the gateway walk UserKinds, and so
// fail until they handle a new one.
var properties = [...]Properties{
	Get:     {Name: "get", ReadsRow: true},
	Check:   {Name: "check", ReadsRow: true},
	Put:     {Name: "put", ReadsRow: true, Writes: true, Stores: true, TakesTTL: true},
	Delete:  {Name: "delete", ReadsRow: true, Writes: true},
	Add:     {Name: "add", ReadsRow: true, Writes: true, Stores: true, TakesTTL: true},
	Scan:    {Name: "scan"},
	Control: {Name: "control", Internal: true},
	Call:    {Name: "call", Internal: true},
	Expire:  {Name: "expire", ReadsRow: true, Writes: true, Stores: true, TakesTTL: true},
	Watch:   {Name: "watch", ReadsRow: true},
}

// Properties returns the kind's properties, which are all zero if it is unknown.
func (k OpKind) Properties() Properties {
	if int(k) >= len(properties) {
		return Properties{}
	}
	return properties[k]
}

func (k OpKind) String() string {
	if name := k.Properties().Name; name != "" {
		return name
	}
	return fmt.Sprintf("operation %d", uint8(k))
}

func (k OpKind) isForUsers() bool {
	p := k.Properties()
	return p.Name != "" && !p.Internal
}

// UserKinds lists the kinds that a client may send.
func UserKinds() (kinds []OpKind) {
	for k := range OpKind(len(properties)) {
		if k.isForUsers() {
			kinds = append(kinds, k)
		}
	}
	return kinds
}
