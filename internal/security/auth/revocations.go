package auth

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// DefaultMaxLifetime is the default of the setting max_token_lifetime.
const DefaultMaxLifetime = 24 * time.Hour

// sessionEndDelay follows the start of a revocation's second. It allows for an issuer whose clock is slightly behind.
const sessionEndDelay = 1100 * time.Millisecond

var errRevoked = protocol.NewError(protocol.CodeTokenRevoked, "the tokens of this subject were revoked")

// Scope is what a token is used for: one document, or all that a prefix covers.
type Scope struct {
	ID       string
	IsPrefix bool
}

// RevocationTimes maps a subject and a prefix to the Unix time up to which the subject's tokens are refused there.
type RevocationTimes map[string]map[string]int64

// Add replaces the time of subject and prefix.
func (r RevocationTimes) Add(subject, prefix string, revokedAt int64) {
	if r[subject] == nil {
		r[subject] = map[string]int64{}
	}
	r[subject][prefix] = revokedAt
}

// Remove undoes Add.
func (r RevocationTimes) Remove(subject, prefix string) {
	if delete(r[subject], prefix); len(r[subject]) == 0 {
		delete(r, subject)
	}
}

// IsRevoked reports whether a revocation in scope covers a token of subject. issuedAt is its Grant.GetIssueTime.
func (r RevocationTimes) IsRevoked(subject string, issuedAt int64, scope Scope) bool {
	times := r[subject]
	if len(times) == 0 {
		return false
	}
	for length := range len(scope.ID) + 1 {
		if prefix := scope.ID[:length]; PrefixCovers(prefix, scope.ID) {
			if revokedAt, found := times[prefix]; found && issuedAt <= revokedAt {
				return true
			}
		}
	}
	if scope.IsPrefix {
		for prefix, revokedAt := range times {
			if issuedAt <= revokedAt && PrefixCovers(scope.ID, prefix) {
				return true
			}
		}
	}
	return false
}

// revocations is safe for concurrent use. The event loop takes its mutex, and never Verifier.mutex.
type revocations struct {
	mutex sync.RWMutex
	times RevocationTimes
	// dueSubjects maps the Unix time of revocations to their subjects, until one timer has rechecked the watches of those.
	dueSubjects map[int64]map[string]struct{}
}

// checkGrant refuses a grant that was issued before a revocation in scope. One without "iat" may have been.
func (r *revocations) checkGrant(grant *Grant, scope Scope) *protocol.Error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.times.IsRevoked(grant.Subject(), grant.GetIssueTime(), scope) {
		return errRevoked
	}
	return nil
}

// AddRevocation refuses, under prefix, the tokens of subject that were issued up to the Unix time revokedAt.
// Their watches end early in the next second, because a client then asks for a new token, whose "iat" must be later.
func (v *Verifier) AddRevocation(subject, prefix string, revokedAt int64) {
	r, now := &v.revocations, v.config.ReadClock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.times.Add(subject, prefix, revokedAt)
	// Earlier revocations, such as the stored ones at a start, are all due at once and share a timer.
	second := max(revokedAt, now.Add(-sessionEndDelay).Unix())
	if r.dueSubjects[second] == nil {
		r.dueSubjects[second] = map[string]struct{}{}
		time.AfterFunc(min(time.Unix(second, 0).Sub(now), 0)+sessionEndDelay, func() { v.recheckDueSubjects(second) })
	}
	r.dueSubjects[second][subject] = struct{}{}
}

// recheckDueSubjects holds no mutex for longer than the check of one watch, or the copy of one subject's watches.
func (v *Verifier) recheckDueSubjects(second int64) {
	v.revocations.mutex.Lock()
	subjects := v.revocations.dueSubjects[second]
	delete(v.revocations.dueSubjects, second)
	v.revocations.mutex.Unlock()
	for subject := range subjects {
		v.mutex.Lock()
		watches := slices.Collect(maps.Keys(v.watches[subject]))
		v.mutex.Unlock()
		for _, w := range watches {
			if v.revocations.checkGrant(w.grant, w.scope) != nil {
				v.recheckWatch(w)
			}
		}
	}
}

// CheckRevocation refuses grant if it has been revoked in scope since its authorization.
func (v *Verifier) CheckRevocation(grant *Grant, scope Scope) *protocol.Error {
	if v == nil {
		return nil
	}
	return v.revocations.checkGrant(grant, scope)
}

// RemoveRevocation undoes AddRevocation.
func (v *Verifier) RemoveRevocation(subject, prefix string) {
	v.revocations.mutex.Lock()
	defer v.revocations.mutex.Unlock()
	v.revocations.times.Remove(subject, prefix)
}

// checkLifetime refuses a token that could outlive its revocation. A token for metrics alone may last longer.
func (v *Verifier) checkLifetime(claims *Claims, now time.Time) *protocol.Error {
	maxLifetime := v.config.GetMaxLifetime()
	if maxLifetime == 0 || !slices.ContainsFunc(claims.Permissions, func(granted Permission) bool { return granted != Monitor }) {
		return nil
	}
	issuedAt := now
	if claims.IssuedAt != nil {
		issuedAt = claims.IssuedAt.Time
	}
	if issuedAt.After(now.Add(notBeforeLeeway)) {
		return protocol.NewError(protocol.CodeTokenInvalid, `"iat" is %v in the future; check the issuer's clock`, issuedAt.Sub(now).Round(time.Second))
	}
	if lifetime := claims.ExpiresAt.Sub(issuedAt); lifetime > maxLifetime+notBeforeLeeway {
		return protocol.NewError(protocol.CodeTokenInvalid, "the token is valid for %v, and max_token_lifetime is %v", lifetime.Round(time.Second), maxLifetime)
	}
	return nil
}
