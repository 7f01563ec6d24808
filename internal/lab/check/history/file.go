package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// formatVersion 2 added ttls, size limits, backups and the JSON and Redis listeners, and version 3 added the shifts of
// the wall clock. An older record has none of those, and is still read.
const formatVersion = 3

// A line of a record's file holds one of these. The header comes first.
type line struct {
	Header *Header `json:"header,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Call   *Call   `json:"call,omitempty"`

	Poll     *Poll     `json:"survey,omitempty"`
	Failover *Failover `json:"failover,omitempty"`
	Salvage  *Salvage  `json:"salvage,omitempty"`
	Backup   *Backup   `json:"backup,omitempty"`

	ClockShift *ClockShift `json:"clock_shift,omitempty"`
}

// Save writes the record to a new file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.Encode(file), file.Close())
}

// Encode writes the record as lines of JSON, which suit grep and jq.
func (r *Record) Encode(file io.Writer) error {
	// A buffered writer keeps its first error for Flush, and these types always encode.
	w := bufio.NewWriter(file)
	encoder := json.NewEncoder(w)
	_ = encoder.Encode(line{Header: &r.Header})
	for i := range r.Faults {
		_ = encoder.Encode(line{Fault: &r.Faults[i]})
	}
	for i := range r.ClockShifts {
		_ = encoder.Encode(line{ClockShift: &r.ClockShifts[i]})
	}
	for i := range r.Failovers {
		_ = encoder.Encode(line{Failover: &r.Failovers[i]})
	}
	for i := range r.Polls {
		_ = encoder.Encode(line{Poll: &r.Polls[i]})
	}
	for i := range r.Salvages {
		_ = encoder.Encode(line{Salvage: &r.Salvages[i]})
	}
	for i := range r.Calls {
		_ = encoder.Encode(line{Call: &r.Calls[i]})
	}
	for i := range r.Backups {
		_ = encoder.Encode(line{Backup: &r.Backups[i]})
	}
	return w.Flush()
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record, decoder := new(Record), json.NewDecoder(file)
	for number := 1; ; number++ {
		var l line
		if err = decoder.Decode(&l); err == io.EOF && number > 1 {
			return record, nil
		}
		if err == nil {
			err = record.take(l)
		}
		if err != nil {
			return nil, fmt.Errorf("%s is not a record: line %d: %w", path, number, err)
		}
	}
}

func (r *Record) take(l line) error {
	switch {
	case l.Header != nil && r.Version == 0:
		r.Header = *l.Header
	case l.Fault != nil:
		r.Faults = append(r.Faults, *l.Fault)
	case l.ClockShift != nil:
		r.ClockShifts = append(r.ClockShifts, *l.ClockShift)
	case l.Poll != nil:
		r.Polls = append(r.Polls, *l.Poll)
	case l.Failover != nil:
		r.Failovers = append(r.Failovers, *l.Failover)
	case l.Salvage != nil:
		r.Salvages = append(r.Salvages, *l.Salvage)
	case l.Backup != nil && l.Backup.Sent <= l.Backup.Returned:
		r.Backups = append(r.Backups, *l.Backup)
	case l.Call != nil && len(l.Call.Ops) > 0 && l.Call.FailedOp >= 0 && l.Call.Sent <= l.Call.Returned:
		r.Calls = append(r.Calls, *l.Call)
	default:
		return errors.New("it is nothing that a record holds")
	}
	if r.Version < 1 || r.Version > formatVersion {
		return fmt.Errorf("the format is %d, and this build reads 1 to %d", r.Version, formatVersion)
	}
	return nil
}
