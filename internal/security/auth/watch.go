package auth

import (
	"context"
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
	scope Scope
	// timer is nil if the watch ends only at a revocation.
	timer *time.Timer
	// warningLifetime is the remaining lifetime at which onExpiring is due.
	warningLifetime time.Duration
	// onExpiring is nil once it has been called.
	onExpiring func()
	onEnd      func(*protocol.Error)
}

// Watch calls onEnd when grant expires, is revoked for documentID or loses its key, and onExpiring, unless it is nil,
// shortly before the expiry. Each runs at most once, on its own goroutine.
func (v *Verifier) Watch(grant *Grant, documentID string, onExpiring func(), onEnd func(*protocol.Error)) (stop func()) {
	if v == nil {
		return func() {}
	}
	lifetime := v.getLifetime(grant)
	w := &watch{grant: grant, scope: Scope{ID: documentID}, onExpiring: onExpiring, onEnd: onEnd, warningLifetime: min(expiryWarning, lifetime/2)}

	v.mutex.Lock()
	defer v.mutex.Unlock()
	w.timer = time.AfterFunc(lifetime-w.warningLifetime, func() { v.recheckWatch(w) })
	return v.addWatch(w)
}

// WatchRevocation is Watch for a single request, which may outlast the expiry of its token.
func (v *Verifier) WatchRevocation(grant *Grant, scope Scope, onRevoked func(*protocol.Error)) (stop func()) {
	if v == nil || grant.Subject() == "" {
		return func() {}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.addWatch(&watch{grant: grant, scope: scope, onEnd: onRevoked})
}

// BindContext returns a context that ends when grant is revoked in scope, and has ended already if it is. All work that
// continues after the authorization of a request runs under such a context, so none of its steps starts after a revocation.
func (v *Verifier) BindContext(parent context.Context, grant *Grant, scope Scope) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stopWatch := v.WatchRevocation(grant, scope, func(*protocol.Error) { cancel() })
	if v.CheckRevocation(grant, scope) != nil {
		cancel()
	}
	return ctx, func() {
		stopWatch()
		cancel()
	}
}

func (v *Verifier) addWatch(w *watch) (stop func()) {
	subject := w.grant.Subject()
	if v.watches[subject] == nil {
		v.watches[subject] = map[*watch]struct{}{}
	}
	v.watches[subject][w] = struct{}{}
	v.checkWatch(w) // The grant may have ended since Authorize.
	return func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.removeWatch(w)
	}
}

func (v *Verifier) removeWatch(w *watch) {
	if w.timer != nil {
		w.timer.Stop()
	}
	subject := w.grant.Subject()
	if delete(v.watches[subject], w); len(v.watches[subject]) == 0 {
		delete(v.watches, subject)
	}
}

// recheckWatch is checkWatch for a watch that may have been stopped.
func (v *Verifier) recheckWatch(w *watch) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, active := v.watches[w.grant.Subject()][w]; active {
		v.checkWatch(w)
	}
}

func (v *Verifier) recheckWatches() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, watches := range v.watches {
		for w := range watches {
			v.checkWatch(w)
		}
	}
}

// checkWatch starts the callback that is due and schedules the next check.
func (v *Verifier) checkWatch(w *watch) {
	lifetime := v.getLifetime(w.grant)
	switch {
	case v.revocations.checkGrant(w.grant, w.scope) != nil:
		v.removeWatch(w)
		go w.onEnd(errRevoked)
	case w.timer == nil:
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
