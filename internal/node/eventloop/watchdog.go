package eventloop

import (
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	checkInterval = 2 * timeouts.BusyDelay
	// A process that uses less than 1/idleCPUDivisor of a core has no queue of goroutines, although the kernel may keep it
	// waiting. Its checks only have to excuse a long wait, and frequent ones would be most of its load (I10).
	idleCheckInterval = 8 * checkInterval
	idleCPUDivisor    = 20
)

// WatchdogConfig connects a Watchdog to a process. Its functions are safe for concurrent use.
type WatchdogConfig struct {
	Admission *admission.Controller
	Now       func() time.Duration
	// GetCPUTime returns the CPU time that the process has used.
	GetCPUTime func() time.Duration
	// AfterFunc runs callback ahead of the goroutines that wait for the CPU, as Go's own timers do.
	AfterFunc func(delay time.Duration, callback func()) (stop func())
	// AnswerUnread sends notice on each peer connection whose input waits to be read.
	AnswerUnread func(notice *wire.Frame)
}

// Watchdog speaks for a process in which goroutines wait long for the CPU. The readers of its peers then
// answer no probe, and its event loop seems to hang. The watchdog runs only while there are signs of load,
// so it never wakes an idle node.
type Watchdog struct {
	config      WatchdogConfig
	probe       *InputProbe
	activeUntil atomic.Int64
	dueAt       time.Duration
	// The process had used cpuTime at checkedAt.
	checkedAt, cpuTime time.Duration
	// isRunning is false while the next check is idleCheckInterval away, so that HandleTurn can advance it.
	isRunning     atomic.Bool
	stopIdleTimer func()
}

// NewWatchdog returns a watchdog that uses one alarm.
func NewWatchdog[A Alarm](config WatchdogConfig, newAlarm func(onExpiry func()) A) *Watchdog {
	return &Watchdog{config: config, probe: NewInputProbe(newAlarm), stopIdleTimer: func() {}}
}

// HandleTurn starts the watchdog at the first sign of load, because the loop may not run again for a long time.
func (w *Watchdog) HandleTurn(hasEvents bool, inputDelay time.Duration) {
	if hasEvents || inputDelay >= timeouts.BusyDelay {
		w.extendWatch()
	}
}

func (w *Watchdog) extendWatch() {
	w.activeUntil.Store(int64(w.config.Now() + timeouts.BusyLifetime))
	w.startChecks()
}

func (w *Watchdog) startChecks() {
	if !w.isRunning.Swap(true) {
		w.checkScheduler()
	}
}

func (w *Watchdog) checkScheduler() {
	w.stopIdleTimer()
	now, checkedAt, cpuTime := w.config.Now(), w.checkedAt, w.cpuTime
	delay := w.probe.MeasureDelay(now)
	isStarved := delay >= checkInterval || w.dueAt != 0 && now-w.dueAt >= timeouts.BusyProbeStep
	isOnSchedule := w.dueAt != 0 && now >= w.dueAt && w.config.Admission.GetStallDuration() == 0
	if w.checkProcessWait(now) || isStarved {
		w.extendWatch()
		w.config.Admission.ExcuseStall()
	}
	switch {
	case isStarved:
		// The next check must not depend on this goroutine, which joins the others if it is preempted.
		w.scheduleCheck(now, timeouts.BusyNoticeInterval)
		w.config.AnswerUnread(host.NewBusyNotice(max(delay, checkInterval), w.config.Admission.GetStallDuration()))
	case now < time.Duration(w.activeUntil.Load()) && isOnSchedule && w.cpuTime-cpuTime < (now-checkedAt)/idleCPUDivisor:
		w.dueAt, w.stopIdleTimer = now+idleCheckInterval, w.config.AfterFunc(idleCheckInterval, w.startChecks)
		w.isRunning.Store(false)
	case now < time.Duration(w.activeUntil.Load()):
		w.scheduleCheck(now, checkInterval)
	default:
		w.dueAt = 0
		w.isRunning.Store(false)
	}
}

// checkProcessWait reports whether the kernel has kept the whole process waiting since the last check. A loop
// that spins makes timers late too, but uses CPU time meanwhile.
func (w *Watchdog) checkProcessWait(now time.Duration) bool {
	const minLateness = 5 * time.Millisecond
	cpuTime := w.config.GetCPUTime()
	hasWaited := w.dueAt != 0 && now-w.dueAt >= minLateness && cpuTime-w.cpuTime < (now-w.checkedAt)/2
	w.checkedAt, w.cpuTime = now, cpuTime
	return hasWaited
}

// scheduleCheck sets several timers, of which the first to run counts. Go runs only one of the goroutines
// that become ready together ahead of the others. The first stops the rest, each of which would otherwise
// wake the process while the machine is short of CPU (I10).
func (w *Watchdog) scheduleCheck(now, delay time.Duration) {
	w.dueAt = now + delay
	var hasRun atomic.Bool
	// stops is nil while the timers are being set. A check must not wait for that, because this goroutine may be preempted.
	var stops atomic.Pointer[[timeouts.ProbeStepCount]func()]
	check := func() {
		if hasRun.Swap(true) {
			return
		}
		if all := stops.Load(); all != nil {
			for _, stop := range all {
				stop()
			}
		}
		w.checkScheduler()
	}
	var all [timeouts.ProbeStepCount]func()
	for index := range all {
		all[index] = w.config.AfterFunc(delay+time.Duration(index)*timeouts.BusyProbeStep, check)
	}
	stops.Store(&all)
}
