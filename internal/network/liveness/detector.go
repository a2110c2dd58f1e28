// Package liveness decides when a silent peer or a slow disk counts as failed. Its verdicts affect
// only how soon the fabric reacts, never safety (I1).
package liveness

import (
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	// probeDelay is how long past one RTT ordinary traffic has to acknowledge a frame. It exceeds
	// a typical commit, so a forwarded request causes no probe.
	probeDelay = 75 * time.Millisecond
	// AcknowledgementDelay is how long a node may hold back the acknowledgement of an awaited frame.
	AcknowledgementDelay = 60 * time.Millisecond
	// stepInterval and suspicionStepCount divide the wait for a probe's answer into steps. Each
	// step starts when the previous one ran, so a local pause of any length consumes only one.
	stepInterval       = 50 * time.Millisecond
	suspicionStepCount = 5
	// An earlier silence that others report shortens the steps after the first, down to minStepInterval.
	minStepInterval = 10 * time.Millisecond
	// maxSlowAnswer separates a slow answer from a return after a failure.
	maxSlowAnswer = 1500 * time.Millisecond
)

// Target is the link that a Detector monitors.
type Target interface {
	// EstimateResponseTime returns how long a healthy peer may take to answer a probe.
	EstimateResponseTime() time.Duration
	// FindAwaitedFrame returns when the oldest frame was sent that the peer must acknowledge without a probe.
	FindAwaitedFrame() (sentAt time.Duration, isFound bool)
	IsCongested() bool
	SendProbe()
	HandleOverdue()
	HandleSilence()
}

// Detector times one peer's silence while something waits for it. It is idle otherwise.
type Detector struct {
	target Target
	clock  *host.Clock
	lag    *LagEstimator
	timer  *host.Timer
	dueAt  time.Duration
	// peerLag tracks how late the peer answers. answerDueAt is 0 unless a probe is unanswered.
	peerLag     LagEstimator
	answerDueAt time.Duration
	// silentSince is when this node began to wait, and reportedSilence how much earlier another one did.
	silentSince, reportedSilence time.Duration
	// step is 0 until the first probe is sent.
	step int
}

// NewDetector returns an idle detector. All detectors of a node share lag.
func NewDetector(clock *host.Clock, lag *LagEstimator, target Target) *Detector {
	d := &Detector{target: target, clock: clock, lag: lag}
	d.timer = clock.NewTimer(d.runStep)
	return d
}

// Await starts to time the silence, unless the detector already does.
func (d *Detector) Await() {
	if d.timer.IsPending() {
		return
	}
	d.silentSince, d.reportedSilence = d.getWaitStart(), 0
	d.scheduleStep(0, max(0, d.target.EstimateResponseTime()-d.SilenceDuration())+probeDelay)
}

func (d *Detector) getWaitStart() time.Duration {
	if sentAt, isFound := d.target.FindAwaitedFrame(); isFound {
		return sentAt
	}
	return d.clock.Now()
}

// Probe sends a probe now, unless one is unanswered.
func (d *Detector) Probe() {
	d.Await()
	if d.step == 0 {
		d.sendFirstProbe()
	}
}

func (d *Detector) sendFirstProbe() {
	now := d.clock.Now()
	d.target.SendProbe()
	d.answerDueAt = max(now, min(now, d.getWaitStart()+probeDelay)+d.target.EstimateResponseTime())
	d.scheduleStep(1, d.answerDueAt-now+stepInterval)
}

// ExtendSilence counts the running silence from since. Its first probeDelay is normal, and no evidence.
func (d *Detector) ExtendSilence(since time.Duration) {
	d.reportedSilence = max(d.reportedSilence, d.silentSince-since-probeDelay)
}

// SilenceDuration returns the age of the last silence that the detector has timed.
func (d *Detector) SilenceDuration() time.Duration { return d.clock.Now() - d.silentSince }

// RecordAnswer notes that the peer has answered, also after it became suspected.
func (d *Detector) RecordAnswer() {
	if lateness := d.clock.Now() - d.answerDueAt; d.answerDueAt != 0 && lateness < maxSlowAnswer {
		d.peerLag.Observe(d.clock.Now(), lateness)
	}
	d.answerDueAt = 0
}

// Stop makes the detector idle.
func (d *Detector) Stop() { d.timer.Stop() }

// IsRunning reports whether the detector is timing a silence.
func (d *Detector) IsRunning() bool { return d.timer.IsPending() }

func (d *Detector) scheduleStep(step int, delay time.Duration) {
	if step > 0 {
		delay += max(d.lag.Estimate(d.clock.Now()), d.peerLag.Estimate(d.clock.Now()))
	}
	d.step, d.dueAt = step, d.clock.Now()+delay
	d.timer.Reset(delay)
}

func (d *Detector) scheduleNextStep() {
	d.scheduleStep(d.step+1, max(stepInterval-d.reportedSilence/(suspicionStepCount-1), minStepInterval))
}

func (d *Detector) runStep() {
	d.lag.Observe(d.clock.Now(), d.clock.Now()-d.dueAt)
	switch d.step {
	case 0:
		d.Probe()
	case 1:
		d.scheduleNextStep()
		d.target.HandleOverdue()
	case suspicionStepCount:
		// The estimate rises if congestion has shown meanwhile.
		if remaining := d.target.EstimateResponseTime() - d.SilenceDuration(); remaining > 0 {
			d.scheduleStep(d.step, remaining)
		} else {
			d.target.HandleSilence()
		}
	default:
		// Further segments let TCP repair a lost probe before its retransmission timeout.
		if !d.target.IsCongested() && d.peerLag.Estimate(d.clock.Now()) < stepInterval {
			d.target.SendProbe()
		}
		d.scheduleNextStep()
	}
}
