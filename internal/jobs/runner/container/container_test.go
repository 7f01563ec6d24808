package container

import (
	"syscall"
	"testing"
)

func TestSignalsAreReadAsImagesNameThem(t *testing.T) {
	for text, want := range map[string]syscall.Signal{"": 0, "SIGQUIT": 3, "quit": 3, "3": 3, "SIGRTMIN+3": 37, "RTMAX": 64, "SIGRTMAX-1": 63} {
		if got, err := ParseSignal(text); got != want || err != nil {
			t.Errorf("%q is %d (%v), want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"SIG", "0", "-9", "65", "SIGNOPE", "SIGRTMAX+1"} {
		if got, err := ParseSignal(text); err == nil {
			t.Errorf("%q is taken for %d", text, got)
		}
	}
}
