package stats

import "time"

// RecentBytes counts the bytes that have lately arrived.
type RecentBytes struct {
	arrivals []arrival // Oldest first.
	total    int       // The sum of their sizes.
}

type arrival struct {
	at   time.Duration
	size int
}

// Add counts bytes that arrive now.
func (m *RecentBytes) Add(now time.Duration, size int) {
	m.arrivals = append(m.arrivals, arrival{at: now, size: size})
	m.total += size
}

// AddAnswer counts an answer. One that took longer than the period counts only for what arrived within one period.
func (m *RecentBytes) AddAnswer(askedAt, now, period time.Duration, size int) {
	if took := now - askedAt; took > period {
		size = int(float64(size) * float64(period) / float64(took))
	}
	m.Add(now, size)
}

// Within returns the bytes of the last period, and forgets the earlier ones.
func (m *RecentBytes) Within(now, period time.Duration) int {
	for len(m.arrivals) > 0 && now-m.arrivals[0].at > period {
		m.total -= m.arrivals[0].size
		m.arrivals = m.arrivals[1:]
	}
	return m.total
}
