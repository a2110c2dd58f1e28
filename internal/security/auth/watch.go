package auth

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// expiryWarning is how long before its expiry a grant is reported as expiring.
const expiryWarning = 30 * time.Second

// errKeyRemoved has the code of an expiry, because the remedy is the same: a new token.
var errKeyRemoved = protocol.NewError(protocol.CodeTokenExpired, "the key that signed the token was removed")

// watch follows one grant. Verifier.mutex guards it.
type watch struct {
	grant *Grant
	timer *time.Timer
	// warningLifetime is the remaining lifetime at which onExpiring is due.
	warningLifetime time.Duration
	// onExpiring is nil once it has been called.
	onExpiring func()
	onEnd      func(*protocol.Error)
}

// Watch calls onEnd when grant expires or its key is removed, and onExpiring, unless it is nil,
// shortly before the expiry. Each runs at most once, on its own goroutine.
func (v *Verifier) Watch(grant *Grant, onExpiring func(), onEnd func(*protocol.Error)) (stop func()) {
	if v == nil {
		return func() {}
	}
	lifetime := v.getLifetime(grant)
	w := &watch{grant: grant, onExpiring: onExpiring, onEnd: onEnd, warningLifetime: min(expiryWarning, lifetime/2)}

	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.watches[w] = struct{}{}
	w.timer = time.AfterFunc(lifetime-w.warningLifetime, func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if _, active := v.watches[w]; active {
			v.checkWatch(w)
		}
	})
	v.checkWatch(w) // A Reload may have removed the key since Authorize.
	return func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.removeWatch(w)
	}
}

func (v *Verifier) removeWatch(w *watch) {
	w.timer.Stop()
	delete(v.watches, w)
}

func (v *Verifier) recheckWatches() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for w := range v.watches {
		v.checkWatch(w)
	}
}

// checkWatch starts the callback that is due and schedules the next check.
func (v *Verifier) checkWatch(w *watch) {
	lifetime := v.getLifetime(w.grant)
	switch {
	case lifetime <= 0:
		v.removeWatch(w)
		go w.onEnd(errExpired)
	case !v.keySet.Load().hasKey(w.grant.key):
		v.removeWatch(w)
		go w.onEnd(errKeyRemoved)
	case lifetime > w.warningLifetime:
		w.timer.Reset(lifetime - w.warningLifetime)
	default:
		if w.onExpiring != nil {
			go w.onExpiring()
			w.onExpiring = nil
		}
		w.timer.Reset(lifetime)
	}
}
