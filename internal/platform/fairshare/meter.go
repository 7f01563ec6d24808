package fairshare

import "context"

// A Meter counts all the memory that a node holds for one connection, whichever limits it also counts against. The
// limits of the listeners add up to more than a node has, and the meters keep their sum within it.
type Meter interface {
	// Charge adds bytes, and a negative number gives them back. It may close any connection, and does not wait.
	Charge(bytes int64)

	// IsCrowded reports whether all connections together hold so much that only reserves are open.
	IsCrowded() bool
}

// Unmetered is the Meter of a connection that is not counted.
type Unmetered struct{}

// Charge implements Meter.
func (Unmetered) Charge(int64) {}

// IsCrowded implements Meter.
func (Unmetered) IsCrowded() bool { return false }

type meterKey struct{}

// WithMeter returns a context for the work of the connection that has a Meter.
func WithMeter(ctx context.Context, m Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// MeterOf returns the Meter that WithMeter was given, or else Unmetered.
func MeterOf(ctx context.Context) Meter {
	if m, ok := ctx.Value(meterKey{}).(Meter); ok {
		return m
	}
	return Unmetered{}
}
