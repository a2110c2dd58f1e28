package reachability

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// An earlier silence that others report shortens the steps after the first, down to minProbeStep.
	minProbeStep = 10 * time.Millisecond
	// With more than maxOverdueCount overdue peers, the cause is not one lost packet.
	maxOverdueCount = 3
)

// Detector times one peer's silence while something waits for it. It is idle otherwise.
//
// Each step of the wait for a probe's answer starts when the previous one ran, so a local pause of any
// length consumes only one.
type Detector struct {
	monitor *Monitor
	clock   *host.Clock
	timer   *host.Timer
	// silentSince is when this node began to wait, and reportedSilence how much earlier another one did.
	silentSince, reportedSilence time.Duration
	dueAt, probedAt, answeredAt  time.Duration
	// missedDuration is how long before silentSince the peer's frames had stopped.
	missedDuration time.Duration
	// step is 0 until the first probe is sent.
	step int
}

func newDetector(monitor *Monitor) *Detector {
	d := &Detector{monitor: monitor, clock: monitor.tracker.env.Clock}
	d.timer = d.clock.NewTimer(d.runStep)
	return d
}

// Await starts to time the silence, unless the detector already does.
func (d *Detector) Await() {
	if !d.IsRunning() {
		d.silentSince, d.reportedSilence, d.missedDuration = d.getWaitStart(), 0, 0
		d.scheduleStep(0, max(0, d.monitor.link.EstimateResponseTime()-d.GetSilenceDuration())+d.getProbeDelay())
	}
}

// IsHung reports whether a peer counts as failed although it answers, because its event loop has made
// no progress for stallDuration.
func IsHung(stallDuration time.Duration) bool { return stallDuration >= timeouts.BusySuspicion }

// AwaitAfterNotice is Await after a busy notice. The next probe is in time to find a loop that has hung.
func (d *Detector) AwaitAfterNotice(stallDuration time.Duration) {
	d.silentSince, d.reportedSilence, d.missedDuration = d.clock.Now(), 0, 0
	d.scheduleStep(0, min(timeouts.BusyProbeDelay, timeouts.BusySuspicion-stallDuration))
}

// AwaitLazily is AwaitAfterNotice while no request depends on the peer. Probe ends the longer pause.
func (d *Detector) AwaitLazily() {
	d.AwaitAfterNotice(0)
	d.scheduleStep(0, timeouts.Keepalive)
}

// Probe sends a probe now, unless one is unanswered. Under load, it first waits until the last answer is old.
func (d *Detector) Probe() {
	d.Await()
	switch dueAt := min(d.dueAt, d.answeredAt+timeouts.BusyProbeDelay); {
	case d.step > 0:
	case d.monitor.IsUnderLoad() && dueAt > d.clock.Now():
		d.scheduleStep(0, dueAt-d.clock.Now())
	default:
		d.sendFirstProbe()
	}
}

// ExtendSilence counts the running silence from since. The part before a probe is normal, and no evidence.
func (d *Detector) ExtendSilence(since time.Duration) {
	d.reportedSilence = max(d.reportedSilence, d.silentSince-max(since, d.answeredAt)-d.getProbeDelay())
}

// CountMissingFrames counts the running silence from dueAt, when the next of the peer's steady frames was due.
func (d *Detector) CountMissingFrames(dueAt time.Duration) {
	if !d.monitor.IsUnderLoad() {
		d.missedDuration = max(d.missedDuration, d.silentSince-dueAt)
	}
}

// GetSilenceDuration returns the age of the last silence that the detector has timed.
func (d *Detector) GetSilenceDuration() time.Duration { return d.clock.Now() - d.silentSince }

// Stop makes the detector idle.
func (d *Detector) Stop() { d.timer.Stop() }

// IsRunning reports whether the detector is timing a silence.
func (d *Detector) IsRunning() bool { return d.timer.IsPending() }

func (d *Detector) recordAnswer() {
	d.answeredAt = d.clock.Now()
	d.Stop()
}

func (d *Detector) getProbeDelay() time.Duration {
	if d.monitor.IsUnderLoad() {
		return timeouts.BusyProbeDelay
	}
	return timeouts.ProbeDelay
}

// getProbeStep is longer for a while after a busy period, because the next one may begin with a stall.
func (d *Detector) getProbeStep() time.Duration {
	remaining := max(0, 1-float64(d.monitor.getTimeSinceLoad())/float64(timeouts.LoadMemory))
	return timeouts.ProbeStep + time.Duration(remaining*float64(timeouts.BusyProbeStep-timeouts.ProbeStep))
}

// getWaitStart lets an awaited frame stand for a probe, except under load: only a probe gets a busy notice.
func (d *Detector) getWaitStart() time.Duration {
	if sentAt, isFound := d.monitor.link.FindAwaitedFrame(); isFound && !d.monitor.IsUnderLoad() {
		return sentAt
	}
	return d.clock.Now()
}

func (d *Detector) sendFirstProbe() {
	link, now := d.monitor.link, d.clock.Now()
	link.SendProbe()
	d.probedAt = min(now, d.getWaitStart()+timeouts.ProbeDelay)
	answerDueAt := d.probedAt + link.EstimateResponseTime()
	d.scheduleStep(1, max(0, answerDueAt-now)+d.getProbeStep())
}

func (d *Detector) scheduleStep(step int, delay time.Duration) {
	d.step, d.dueAt = step, d.clock.Now()+delay
	d.timer.Reset(delay)
}

func (d *Detector) scheduleNextStep() {
	d.scheduleStep(d.step+1, max(d.getProbeStep()-max(d.reportedSilence, d.missedDuration)/(timeouts.ProbeStepCount-1), minProbeStep))
}

func (d *Detector) runStep() {
	m := d.monitor
	switch remaining := d.dueAt - m.tracker.GetInputTime(); {
	case remaining > 0:
		d.timer.Reset(remaining)
	case d.step == 0:
		d.sendFirstProbe()
	case d.step < timeouts.ProbeStepCount:
		if d.shouldRepeatProbe() {
			m.link.SendProbe()
		}
		if d.scheduleNextStep(); d.step == 2 {
			m.setState(Overdue, m.isDiskStalled)
			m.tracker.StartIsolationCheck(m)
		}
	case d.getEarliestSuspicion() > d.clock.Now():
		d.scheduleStep(d.step, min(d.getEarliestSuspicion()-d.clock.Now(), timeouts.ProbeStep))
	default:
		m.link.HandleSilence()
	}
}

// shouldRepeatProbe sends further packets, which let TCP repair a loss before its timeout. Under load there is
// only one: a probe gets no busy notice if it arrives just after a burst, when nothing has waited yet.
func (d *Detector) shouldRepeatProbe() bool {
	m := d.monitor
	return m.tracker.GetNetworkDelay() == 0 && (d.step == 1 || !m.IsUnderLoad() && m.tracker.overdueCount <= maxOverdueCount)
}

// getEarliestSuspicion leaves TCP the time to repair one loss, unless another node has found the peer silent
// too and losses are too rare to explain both.
func (d *Detector) getEarliestSuspicion() time.Duration {
	// The estimate rises if a queue in the network has shown since the probe.
	rtt := d.monitor.link.EstimateResponseTime()
	if !d.monitor.link.IsConnected() || d.reportedSilence > 0 && !d.monitor.link.MayLosePackets() {
		return d.silentSince + rtt
	}
	path, _ := d.monitor.RTT.Estimate()
	return d.probedAt + rtt + path + min(timeouts.TCPRetransmission, path+timeouts.ProbeStep) + timeouts.ProbeStep
}
