package history

import (
	"time"
)

// A Stream is as status and a failover state it.
type Stream struct {
	Home, Standby string
	State         string
	Lag           *int64    `json:"lag_ms"`
	PossibleLoss  *int64    `json:"possible_loss_ms"`
	CutOff        time.Time `json:"cut_off"`
}

type Status struct {
	Begin, End Time
	Settled    bool
	Repaired   int64    `json:"repair_bytes"`
	Dead       []string `json:"dead_nodes"` // Status does not give this: it stands for Nodes, which the record leaves out.
	Streams    []Stream
	Problems   []Problem
	Failovers  []Promotion
	Nodes      []Node
	Directory  struct{ Nodes []Node }
}

type Problem struct{ Code, Message string }

type Node struct{ Name, Cell, Region, Domain, Pool, Addr, Process, State string }

// A Promotion is the record of a failover, which the command, status and the event log all give.
type Promotion struct {
	ID, Cell     string
	PossibleLoss *int64 `json:"possible_loss_ms"`
	Streams      []Stream
	Whole        bool // It says that it dropped no write that waited.
}
