package protocol

import (
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// Lease expires an awareness state that its client does not renew, as every Yjs peer does.
//
// A client renews its state on a timer, which a browser runs only once a minute in a hidden tab. Its
// message handlers still run, so after two thirds of the timeout the client is asked for a renewal.
type Lease struct {
	Timeout time.Duration
	// Mutex guards the lease. The callers of its methods hold it, and it is held during both callbacks.
	Mutex                  sync.Locker
	RequestRenewal, Expire func()

	renewedAt time.Time
	// timer is nil unless the lease is running.
	timer *time.Timer
}

// Renew starts or extends the lease.
func (l *Lease) Renew() {
	l.renewedAt = time.Now()
	if l.timer == nil {
		l.timer = time.AfterFunc(l.alignDelay(l.getRenewalAge()), l.checkAge)
	}
}

// Stop ends the lease without a callback.
func (l *Lease) Stop() {
	if l.timer != nil {
		l.timer.Stop()
		l.timer = nil
	}
}

func (l *Lease) getRenewalAge() time.Duration { return l.Timeout * 2 / 3 }

func (l *Lease) alignDelay(delay time.Duration) time.Duration {
	return nonblocking.AlignDelay(delay, l.Timeout/30)
}

func (l *Lease) checkAge() {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	switch age := time.Since(l.renewedAt); {
	case l.timer == nil:
	case age < l.getRenewalAge():
		l.timer.Reset(l.alignDelay(l.getRenewalAge() - age))
	case age < l.Timeout:
		l.timer.Reset(l.Timeout - age)
		l.RequestRenewal()
	default:
		l.Stop()
		l.Expire()
	}
}
