package room

import (
	"sync"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// lease expires an awareness state that its client does not renew, as every Yjs peer does.
//
// A client renews its state on a timer, which a browser runs only once a minute in a hidden tab. Its
// message handlers still run, so after two thirds of the timeout the client is asked for a renewal.
type lease struct {
	timeout time.Duration
	// mutex guards the lease, and is held during both callbacks.
	mutex                  sync.Locker
	requestRenewal, expire func()

	renewedAt time.Time
	// timer is nil unless the lease is running.
	timer *time.Timer
}

// renew starts or extends the lease.
func (l *lease) renew() {
	l.renewedAt = time.Now()
	if l.timer == nil {
		l.timer = time.AfterFunc(l.alignDelay(l.getRenewalAge()), l.checkAge)
	}
}

func (l *lease) stop() {
	if l.timer != nil {
		l.timer.Stop()
		l.timer = nil
	}
}

func (l *lease) getRenewalAge() time.Duration { return l.timeout * 2 / 3 }

func (l *lease) alignDelay(delay time.Duration) time.Duration {
	return nonblocking.AlignDelay(delay, l.timeout/30)
}

func (l *lease) checkAge() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch age := time.Since(l.renewedAt); {
	case l.timer == nil:
	case age < l.getRenewalAge():
		l.timer.Reset(l.alignDelay(l.getRenewalAge() - age))
	case age < l.timeout:
		l.timer.Reset(l.timeout - age)
		l.requestRenewal()
	default:
		l.stop()
		l.expire()
	}
}
