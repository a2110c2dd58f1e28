package auth

import (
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

// overlapsPrefix reports whether prefix covers a document of s.
func (s Scope) overlapsPrefix(prefix string) bool {
	return PrefixCovers(prefix, s.ID) || s.IsPrefix && PrefixCovers(s.ID, prefix)
}

// revocations is safe for concurrent use.
type revocations struct {
	mutex sync.RWMutex
	// times maps a subject and a prefix to the Unix time up to which the subject's tokens are refused there.
	times map[string]map[string]int64
}

// checkGrant refuses a grant that was issued before a revocation in scope. One without "iat" may have been.
func (r *revocations) checkGrant(grant *Grant, scope Scope) *protocol.Error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for prefix, revokedAt := range r.times[grant.Subject()] {
		if issuedAt := grant.claims.IssuedAt; (issuedAt == nil || issuedAt.Unix() <= revokedAt) && scope.overlapsPrefix(prefix) {
			return errRevoked
		}
	}
	return nil
}

// AddRevocation refuses, under prefix, the tokens of subject that were issued up to the Unix time revokedAt.
// Their watches end early in the next second, because a client then asks for a new token, whose "iat" must be later.
func (v *Verifier) AddRevocation(subject, prefix string, revokedAt int64) {
	v.revocations.mutex.Lock()
	if v.revocations.times[subject] == nil {
		v.revocations.times[subject] = map[string]int64{}
	}
	v.revocations.times[subject][prefix] = revokedAt
	v.revocations.mutex.Unlock()

	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.watches[subject]) > 0 {
		time.AfterFunc(min(time.Unix(revokedAt, 0).Sub(v.config.ReadClock()), 0)+sessionEndDelay, func() { v.recheckSubject(subject) })
	}
}

func (v *Verifier) recheckSubject(subject string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for w := range v.watches[subject] {
		v.checkWatch(w)
	}
}

// RemoveRevocation undoes AddRevocation.
func (v *Verifier) RemoveRevocation(subject, prefix string) {
	v.revocations.mutex.Lock()
	defer v.revocations.mutex.Unlock()
	if delete(v.revocations.times[subject], prefix); len(v.revocations.times[subject]) == 0 {
		delete(v.revocations.times, subject)
	}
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
