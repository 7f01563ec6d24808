// Package sickness decides whether a node is sick: alive, but so much slower than its peers that it should not lead.
// The literature calls this a fail-slow fault, or a gray failure.
//
// A node measures how long it waits for a processor, for its disk and for the network. It sends these delays with its
// heartbeats, and one rule judges them all. Time is divided into windows of 100 ms. A window is
// slow if the node's delay in it is long enough to matter, and is several times the delay of most peers. Slow windows
// fill a leaky bucket, and the node is sick when the bucket is full. It stays sick until it has been well for a
// probation, which doubles each time that it relapses.
//
// The rule has three consequences:
//   - When all nodes are slow together, none is sick, because no peer is faster. Nor is one when they are short of CPU
//     by turns.
//   - A single hiccup does not fill the bucket, however long it is.
//   - A node that is slow from its own load is not sick. Moving its ranges would only move the load, and the next node
//     would pass them on in turn. So windows in which the node used most of its processors do not count, and a sync
//     is allowed time for its bytes.
//
// A node judges only itself, so a sick node can never have a healthy one deposed. The verdict affects only who leads,
// so a wrong one costs a leadership transfer and never an answer. See journal/620.
//
// The package reads no clock and does no I/O.
package sickness

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A Resource is something that a node waits for.
type Resource int

const (
	Timer    Resource = iota // Its delay is how late a timer fires.
	RunQueue                 // Its delay is how long threads wait for a processor, for each requestWork that they do.
	Disk                     // Its delay is how long a sync of the log takes.
	Network                  // Its delay is the round trip of a heartbeat.

	// These two are single waits, and are judged by the rules in hung.go.
	LogWait   // Its delay is the longest wait for a sync of the log.
	StoreWait // Its delay is the longest wait for the store.

	resourceCount
)

// cpuResources is how many of the first Resources are waits for a processor.
const cpuResources = RunQueue + 1

// causes has the name that users see for each Resource.
var causes = [resourceCount]cell.Sickness{
	Timer: cell.ShortOfCPU, RunQueue: cell.ShortOfCPU, Disk: cell.SlowDisk, Network: cell.SlowNetwork,
}

// harmless is the delay of each Resource that is never held against a node, however quick its peers are.
var harmless = [resourceCount]time.Duration{
	// A busy but healthy node averages about 1 ms. One that runs for 10 ms in every 40 averages about 15.
	Timer: 4 * time.Millisecond,

	// The node gets half of the CPU time that it asks for.
	RunQueue: requestWork,

	// A write waits for up to two syncs, so this uses up checkout's target of 20 ms.
	Disk: 10 * time.Millisecond,

	// TCP repairs most losses within a round trip. Those that hurt wait for its timer, which is at least 200 ms.
	// The next heartbeat is sent within 50 ms, and waits for the rest of that.
	Network: 150 * time.Millisecond,
}

const (
	// windowLength holds about ten samples of each resource on a busy node.
	windowLength = 100 * time.Millisecond

	// slowFactor is how many times slower than its peers a node must be. Healthy nodes under uneven load differ by
	// up to two times.
	slowFactor = 3

	// A slow window adds slowWeight to the bucket, and any other window that has samples takes one away. So five slow
	// windows in a row fill it, which leaves half of the target of one second for moving the leaderships. In the long
	// run, more than one slow window in nine fills it too.
	slowWeight = 8
	bucketSize = 5 * slowWeight

	// stallMemory is the least time for which a stall of this node excuses slow round trips. It spans TCP's first two
	// timeouts in a row, for which the echo of a heartbeat may be held up.
	stallMemory = 600 * time.Millisecond

	// requestWork is about the CPU time that a busy node spends between a request's arrival and its answer.
	requestWork = 5 * time.Millisecond

	// saturatedShare is the share of its processors beyond which a node's delays are blamed on its own load.
	saturatedShare = 0.75

	// diskBytesPerSecond is a rate that any disk should manage. A sync is allowed the time that its bytes take at it.
	diskBytesPerSecond = 50 << 20
)

// A Detector judges one node. It is not safe for concurrent use, and its zero value is ready to use.
type Detector struct {
	windowEnd time.Duration
	window    window // The samples since the last window ended.
	previous  window

	history   [resourceCount]history
	peaks     [resourceCount]peak // Only for the disk, whose slow spells come seconds apart.
	buckets   [resourceCount]int
	slowReads int       // A bucket too; see judgeReads.
	stalls    recentMax // The longest waits of this node's event loop and timers.
	peers     []*peer
	probation probation
	onset     onset
	hungUntil time.Duration

	neededUntil time.Duration // See NoteOverloadedPeer.

	usualRTT         time.Duration
	networkDelay     time.Duration // See updateNetworkDelay.
	nextNetworkDelay time.Duration // That of the next slower link.
}

// A window holds the samples of about one windowLength.
type window struct {
	timer, disk mean

	longestTimerDelay time.Duration
	longestRoundTrip  time.Duration // On any link.
	longestRead       time.Duration

	// These are the sums of the same fields of its CPUSamples.
	elapsed, used    time.Duration
	running, waiting time.Duration
}

// A CPUSample measures the wait for a processor in two ways, because each misses what the other catches.
type CPUSample struct {
	// TimerDelay is how late a timer fired. It shows the times when the whole process cannot run: a cgroup's quota, a
	// hypervisor, swapping, or signals. It hardly shows busy neighbors, because Linux favors a thread that has slept.
	TimerDelay time.Duration

	// Running and Waiting are how long the process's threads spent on a processor and in the kernel's run queue,
	// since the last sample that had them. They show busy neighbors, and not a process that is stopped.
	Running, Waiting time.Duration

	Elapsed time.Duration // Since the previous sample.
	Used    time.Duration // The process's CPU time during Elapsed, divided by the processors that it may use.
}

// NoteCPU takes a sample of the wait for a processor.
func (d *Detector) NoteCPU(sample CPUSample) {
	w := &d.window
	w.timer.add(sample.TimerDelay)
	w.longestTimerDelay = max(w.longestTimerDelay, sample.TimerDelay)
	w.running += sample.Running
	w.waiting += sample.Waiting
	w.elapsed += sample.Elapsed
	w.used += sample.Used
	d.stalls.add(sample.TimerDelay)
}

// NoteSync takes the time in which the log wrote and synced some bytes.
func (d *Detector) NoteSync(took time.Duration, bytes int) {
	allowance := time.Duration(bytes) * time.Second / diskBytesPerSecond
	d.window.disk.add(max(0, took-allowance))
}

// NoteLateIteration takes the time by which the event loop began an iteration late. Heartbeats waited that long
// inside this node, so the network is not blamed for it.
func (d *Detector) NoteLateIteration(late time.Duration) { d.stalls.add(late) }

// Sickness returns why the node is sick, or "" if it is not.
func (d *Detector) Sickness(now time.Duration) cell.Sickness {
	switch {
	case now < d.probation.end:
		return d.probation.reason
	case now < d.hungUntil:
		return cell.SlowDisk
	}
	return ""
}

// Advance judges the present window, if it has ended. The Detector needs no wake-ups of its own: on an idle node,
// windows are simply longer. UsualRTT is the round trip that the cell is configured to expect, and is zero on a LAN.
func (d *Detector) Advance(now, usualRTT time.Duration) {
	if now < d.windowEnd {
		return
	}
	d.usualRTT = usualRTT
	d.forgetSilentPeers(now)
	d.updateNetworkDelay()
	for _, m := range d.measurements(now) {
		d.judge(now, m)
	}
	d.judgeReads(now)
	d.judgeLastLink(now)

	d.windowEnd = now + windowLength
	d.previous = d.window
	d.window = window{}
	d.stalls.advance(now, stallMemory)
	for _, p := range d.peers {
		p.roundTrips.advance(now, linkMemory)
		for resource := range p.spells {
			p.spells[resource].note(now, p.delays[resource])
		}
	}
}

// A measurement is one resource's delay in one window.
type measurement struct {
	resource Resource
	delay    time.Duration

	localDelay time.Duration // A wait for a processor that may be part of the delay, and is judged by itself.
	ownLoad    bool          // The node's own load would explain the delay.

	// A severe measurement counts twice. Either one wait spanned a whole window, which had no sample to show for it, or
	// the process has hardly run for two windows in a row. In the second case a loaded node falls behind so fast that it
	// would refuse requests before five windows had passed. See journal/680.
	severe bool

	hardlyRuns bool // The second case. No spell of the peers' excuses that.
}

// measurements sums up the window that has just ended. Those of the CPU come last, so that it is the reason which is
// reported if several buckets are full: a node that is short of CPU also syncs late and answers late.
func (d *Detector) measurements(now time.Duration) (all []measurement) {
	w := &d.window
	timerDelay, hasTimer := w.timer.value()
	queueDelay, hasQueue := w.runQueueDelay()
	if !hasQueue {
		queueDelay = d.history[RunQueue].recent(now)
	}

	// A node is saturated if it uses nearly all of its processors. It is backlogged if it would, were it not kept in the
	// run queue. Its goroutines then wait for each other, which delays its timers and syncs.
	allowed := saturatedShare * float64(w.elapsed)
	saturated := float64(w.used) > allowed
	backlogged := float64(w.used)*(1+float64(queueDelay)/float64(requestWork)) > allowed

	if d.networkDelay != unknown && w.longestRoundTrip > 0 {
		delay := min(d.networkDelay, max(0, w.longestRoundTrip-d.usualRTT))
		all = append(all, measurement{
			resource: Network, delay: delay,
			localDelay: d.stalls.value() + queueDelay, ownLoad: saturated, severe: delay >= windowLength,
		})
	}
	if syncTime, ok := w.disk.value(); ok {
		all = append(all, measurement{
			resource: Disk, delay: syncTime, localDelay: max(timerDelay, queueDelay), ownLoad: backlogged,
		})
	}
	if hasQueue {
		all = append(all, measurement{resource: RunQueue, delay: queueDelay, ownLoad: saturated})
	}
	if hasTimer {
		hardlyRuns := w.mostlyStopped() && d.previous.mostlyStopped()
		all = append(all, measurement{
			resource: Timer, delay: timerDelay, ownLoad: backlogged,
			severe: hardlyRuns || w.longestTimerDelay >= windowLength, hardlyRuns: hardlyRuns,
		})
	}
	return all
}

// judge applies the rule to one measurement.
func (d *Detector) judge(now time.Duration, m measurement) {
	d.history[m.resource].add(now, m.delay)
	if m.resource == Disk {
		d.peaks[Disk].add(now, d.history[Disk].sustained())
	}

	bucket := &d.buckets[m.resource]
	peersDelay, hasPeers := d.peersDelay(m.resource)
	if !m.hardlyRuns {
		peersDelay = max(peersDelay, d.commonSpell(m.resource))
	}
	standsOut := hasPeers && m.delay > slowFactor*max(peersDelay, m.localDelay)
	if !standsOut || m.delay <= d.tolerated(now, m.resource) || m.ownLoad {
		*bucket = max(0, *bucket-1)
		return
	}

	if m.resource == Network && *bucket == 0 {
		d.onset = onset{began: now - m.delay}
	}
	*bucket += slowWeight
	if m.severe {
		*bucket += slowWeight
	}
	if *bucket >= bucketSize {
		*bucket = bucketSize
		if m.resource == Network {
			d.onset.awaitsReport = true
			d.judgeOnset(now)
			return
		}
		d.probation.restart(now, causes[m.resource])
	}
}

// mostlyStopped reports whether the process was unable to run for more than half of the window.
func (w *window) mostlyStopped() bool { return w.timer.sum > w.elapsed/2 }

// runQueueDelay is in proportion to the work done, so it is the same for a busy and a quiet node on one machine. A
// window with less than requestWork has none, because one unlucky wake-up would decide it.
func (w *window) runQueueDelay() (delay time.Duration, ok bool) {
	if w.running < requestWork {
		return 0, false
	}
	return time.Duration(float64(requestWork) * float64(w.waiting) / float64(w.running)), true
}

// peersDelay returns a delay that more than half of the peers are within, among those that have used the resource.
func (d *Detector) peersDelay(resource Resource) (delay time.Duration, ok bool) {
	var delays []time.Duration
	for _, p := range d.peers {
		if p.delays[resource] != unknown {
			delays = append(delays, p.delays[resource])
		}
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/2], true
}
