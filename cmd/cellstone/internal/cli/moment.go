package cli

import (
	"errors"
	"time"
)

// setMoment returns the setter of a flag that takes a time, a date, or a duration before now.
func setMoment(moment *time.Time) func(string) error {
	return func(text string) (err error) {
		if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
			*moment = time.Now().Add(-ago)
			return nil
		}
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if *moment, err = time.Parse(layout, text); err == nil && !moment.IsZero() { // Zero stands for no flag.
				return nil
			}
		}
		return errors.New("give a time such as 2030-01-02T15:04:05Z or 2030-01-02, or a duration such as 24h")
	}
}
