package eval

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// fill gives random values to about two thirds of the fields, so that it also covers those that are added later.
func fill(v reflect.Value, dice *rand.Rand) {
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() && dice.IntN(3) > 0 {
				fill(v.Field(i), dice)
			}
		}
		if c, ok := v.Addr().Interface().(*Cursor); ok && c.Done {
			*c = Cursor{Done: true}
		}
	case kind == reflect.String:
		v.SetString("\xff is not text")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), dice)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), dice)
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(dice.Uint64()))
	case v.CanUint():
		v.SetUint(dice.Uint64())
	}
}

func TestEveryFieldOfAnApplyAndItsAnswerArrives(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var apply Apply
		var answer, gotAnswer Applied
		fill(reflect.ValueOf(&apply).Elem(), dice)
		fill(reflect.ValueOf(&answer).Elem(), dice)
		var got Control
		if _, err := parseControl(appendControl(Control{Apply: &apply}, nil), &got); err != nil || *got.Apply != apply {
			t.Fatalf("%+v arrived as %+v, %v", apply, got.Apply, err)
		}
		if _, err := ParseAnswer(Answer(answer, nil), &gotAnswer); err != nil || gotAnswer != answer {
			t.Fatalf("%+v arrived as %+v, %v", answer, gotAnswer, err)
		}
	}
}

func TestEveryFieldOfAPullAndItsAnswerArrives(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var pull Pull
		var answer Pulled
		fill(reflect.ValueOf(&pull).Elem(), dice)
		fill(reflect.ValueOf(&answer).Elem(), dice)
		var gotPull Control
		if _, err := parseControl(appendControl(Control{Pull: &pull}, nil), &gotPull); err != nil || !reflect.DeepEqual(gotPull.Pull, &pull) {
			t.Fatalf("%+v arrived as %+v, %v", pull, gotPull.Pull, err)
		}
		var gotAnswer Pulled
		if _, err := parseControl(appendControl(answer, nil), &gotAnswer); err != nil || !reflect.DeepEqual(gotAnswer, answer) {
			t.Fatalf("%+v arrived as %+v, %v", answer, gotAnswer, err)
		}
	}
}

// A stream sends one to every range many times a second, and counts 250 bytes for it, with its answer and their frames.
func TestAPullThatFindsNothingIsSmall(t *testing.T) {
	now := kv.TimestampOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	ago := func(d time.Duration) kv.Timestamp { return now.Add(-d) }
	bounds := keyspace.Bounds{Table: 1000, First: 1 << 62, Last: 1 << 63}
	pull := encodeHeader(Control{Pull: &Pull{
		Bounds: bounds, Epoch: 3, Follower: 1001, After: ago(time.Second), Limit: 64 << 10, Room: 1 << 20, Onward: true, Close: true,
		Landmarks: Landmarks{Entry: ago(time.Hour), FirstWrite: ago(24 * time.Hour)}, Expires: ago(-time.Second),
		AtLeast: ago(time.Millisecond), Copied: ago(3 * time.Second), Confirmed: ago(4 * time.Second), Leadership: time.Hour, Now: now,
	}})
	answer := encodeHeader(Pulled{
		Bounds: bounds, Ready: true, Round: time.Millisecond, EpochSum: 1 << 60, Sent: ago(time.Millisecond), Inherited: ago(24 * time.Hour),
		Copied: ago(3 * time.Second), From: ago(time.Second), To: now, Last: ago(time.Hour), Time: now, Leadership: time.Hour,
	})
	if len(pull)+len(answer) > 180 {
		t.Errorf("the pull has %d bytes, and its answer %d", len(pull), len(answer))
	}
	for size := range len(pull) {
		if err := decodeHeader(pull[:size], new(Control)); err == nil {
			t.Errorf("the first %d bytes of a pull were taken for a whole one", size)
		}
	}
}

// Whatever is taken for a pull or an answer must mean the same when it is sent again.
func FuzzPullEncoding(f *testing.F) {
	dice := rand.New(rand.NewPCG(3, 4))
	for range 4 {
		var pull Pull
		var answer Pulled
		fill(reflect.ValueOf(&pull).Elem(), dice)
		fill(reflect.ValueOf(&answer).Elem(), dice)
		f.Add(encodePull(pull))
		f.Add(encodePulled(answer))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var control, sameControl Control
		if decodeHeader(b, &control) == nil && control.Pull != nil {
			err := decodeHeader(encodeHeader(control), &sameControl)
			if err != nil || !sameInJSON(control.Pull, sameControl.Pull) {
				t.Errorf("%+v arrived as %+v, %v", control.Pull, sameControl.Pull, err)
			}
		}
		var answer, sameAnswer Pulled
		if decodeHeader(b, &answer) == nil {
			err := decodeHeader(encodeHeader(answer), &sameAnswer)
			if err != nil || !sameInJSON(answer, sameAnswer) {
				t.Errorf("%+v arrived as %+v, %v", answer, sameAnswer, err)
			}
		}
	})
}

// sameInJSON takes an empty slice for a nil one.
func sameInJSON(a, b any) bool {
	first, _ := json.Marshal(a) // They are plain data.
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}
