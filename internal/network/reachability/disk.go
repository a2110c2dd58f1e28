package reachability

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	diskStallThreshold    = timeouts.DiskStall - timeouts.ProbeStep
	diskRecoveryThreshold = 200 * time.Millisecond
)

// DiskMonitor reports when the node's own syncs stop completing, and when they resume.
type DiskMonitor struct {
	env      *host.Environment
	timer    *host.Timer
	onChange func()
	// isConfirming is set for one timeouts.ProbeStep after the threshold passes. After a pause of the
	// process, that lets the event loop see a sync that has already completed.
	isConfirming bool
	isStalled    bool
}

// NewDiskMonitor returns a monitor that calls onChange from a timer when IsStalled changes.
func NewDiskMonitor(env *host.Environment, onChange func()) *DiskMonitor {
	m := &DiskMonitor{env: env, onChange: onChange}
	m.timer = env.Clock.NewTimer(m.updateState)
	return m
}

// IsStalled reports whether the oldest unfinished sync has taken too long.
func (m *DiskMonitor) IsStalled() bool { return m.isStalled }

// Poll schedules the next check, if one is needed. The event loop calls it in each turn.
func (m *DiskMonitor) Poll() {
	switch stall := m.env.Disk.StallDuration(); {
	case m.isStalled && stall < diskRecoveryThreshold:
		m.timer.RunWithin(0)
	case !m.isStalled && stall > 0 && !m.timer.IsPending():
		m.timer.Reset(max(0, m.getThreshold()-stall))
	}
}

// getThreshold is higher on a node that is short of CPU, because a sync waits for that several times.
func (m *DiskMonitor) getThreshold() time.Duration {
	return diskStallThreshold + 8*m.env.Admission.GetDelay(admission.Control)
}

func (m *DiskMonitor) updateState() {
	switch stall := m.env.Disk.StallDuration(); {
	case m.isStalled:
		if stall < diskRecoveryThreshold {
			m.isStalled = false
			m.onChange()
		}
	case stall < m.getThreshold():
		m.isConfirming = false
	case m.isConfirming:
		m.isConfirming, m.isStalled = false, true
		m.onChange()
	default:
		m.isConfirming = true
		m.timer.Reset(timeouts.ProbeStep)
	}
}
