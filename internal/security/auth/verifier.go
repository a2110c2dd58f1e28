package auth

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// grantCacheSize bounds the tokens whose signature check, about 50 µs, is remembered.
	grantCacheSize = 4096
	// notBeforeLeeway accepts a new token from an issuer whose clock is ahead. Expiry has no leeway.
	notBeforeLeeway = time.Minute
)

var errExpired = protocol.NewError(protocol.CodeTokenExpired, "the token has expired")

// Config says which tokens a Verifier accepts.
type Config struct {
	// KeyFiles are PEM files with one or more public keys each. Any of the keys may sign a token.
	KeyFiles []string
	// Issuer and Audience, if set, must match the "iss" and "aud" claims. Without Audience, a token
	// that has "aud" is meant for another service.
	Issuer, Audience string
	// ReadClock returns the time by which tokens expire. The default is time.Now.
	ReadClock func() time.Time
	// GetMaxLifetime returns the longest time from "iat" to "exp", or 0 for no limit, which is the default.
	GetMaxLifetime func() time.Duration
}

// Verifier checks tokens. It is safe for concurrent use. A nil Verifier allows everything.
type Verifier struct {
	config Config
	parser *jwt.Parser
	keySet atomic.Pointer[keySet]

	revocations revocations
	// logger, unless it is nil, receives the lines of LogAction.
	logger *slog.Logger

	// mutex precedes that of revocations.
	mutex sync.Mutex
	// watches is indexed by subject.
	watches map[string]map[*watch]struct{}
}

// NewVerifier loads the keys of config.
func NewVerifier(config Config) (*Verifier, error) {
	if len(config.KeyFiles) == 0 {
		return nil, errors.New("at least one public key file is required")
	}
	if config.ReadClock == nil {
		config.ReadClock = time.Now
	}
	if config.GetMaxLifetime == nil {
		config.GetMaxLifetime = func() time.Duration { return 0 }
	}
	options := []jwt.ParserOption{
		jwt.WithValidMethods([]string{"EdDSA", "ES256", "RS256"}), jwt.WithStrictDecoding(), jwt.WithTimeFunc(config.ReadClock),
		jwt.WithExpirationRequired(), jwt.WithLeeway(notBeforeLeeway), jwt.WithIssuer(config.Issuer),
	}
	if config.Audience != "" {
		options = append(options, jwt.WithAudience(config.Audience))
	}
	verifier := &Verifier{config: config, parser: jwt.NewParser(options...), watches: map[string]map[*watch]struct{}{}}
	verifier.revocations.times, verifier.revocations.dueSubjects = map[string]map[string]int64{}, map[int64]map[string]struct{}{}
	verifier.keySet.Store(&keySet{files: make([]keyFile, len(config.KeyFiles))})
	if err := verifier.Reload(); err != nil {
		return nil, err
	}
	return verifier, nil
}

// SetLogger must precede the first request.
func (v *Verifier) SetLogger(logger *slog.Logger) {
	if v != nil {
		v.logger = logger
	}
}

// Authorize returns the grant of token if it includes permission on documentID.
func (v *Verifier) Authorize(token, documentID string, permission Permission) (*Grant, *protocol.Error) {
	grant, failure := v.verifyInScope(token, Scope{ID: documentID})
	if failure == nil && !grant.Allows(documentID, permission) {
		return nil, protocol.NewError(protocol.CodePermissionDenied, "the token does not grant %q on document %q", permission, documentID)
	}
	return grant, failure
}

// AuthorizeCluster returns the grant of token if it includes Admin on the empty prefix.
func (v *Verifier) AuthorizeCluster(token string) (*Grant, *protocol.Error) {
	return v.authorizeEmptyPrefix(token, Admin)
}

// AuthorizeMonitoring is AuthorizeCluster for Monitor.
func (v *Verifier) AuthorizeMonitoring(token string) (*Grant, *protocol.Error) {
	return v.authorizeEmptyPrefix(token, Monitor)
}

// authorizeEmptyPrefix obeys only the revocations of the empty prefix, so that no tenant's admin can lock an operator out.
func (v *Verifier) authorizeEmptyPrefix(token string, permission Permission) (*Grant, *protocol.Error) {
	return v.authorizeScope(token, Scope{}, permission)
}

// AuthorizePrefix is Authorize for every document that prefix covers.
func (v *Verifier) AuthorizePrefix(token, prefix string, permission Permission) (*Grant, *protocol.Error) {
	return v.authorizeScope(token, Scope{ID: prefix, IsPrefix: true}, permission)
}

// AuthorizeRevocation returns the grant of token if it includes Admin on prefix. It obeys only the revocations that cover the token's
// whole prefix, so that a tenant's admin cannot keep an operator from revoking them.
func (v *Verifier) AuthorizeRevocation(token, prefix string) (*Grant, *protocol.Error) {
	grant, failure := v.verifyToken(token)
	if failure != nil || grant.claims.Prefix == nil || !grant.Allows(prefix, Admin) {
		return v.AuthorizePrefix(token, prefix, Admin)
	}
	return v.verifyInScope(token, Scope{ID: *grant.claims.Prefix})
}

// authorizeScope requires a token with a prefix that covers scope.ID.
func (v *Verifier) authorizeScope(token string, scope Scope, permission Permission) (*Grant, *protocol.Error) {
	prefix := scope.ID
	grant, failure := v.verifyInScope(token, scope)
	if failure != nil || grant.claims.Prefix != nil && grant.Allows(prefix, permission) {
		return grant, failure
	}
	if prefix == "" {
		return nil, protocol.NewError(protocol.CodePermissionDenied, "the token does not grant %q on the empty prefix", permission)
	}
	return nil, protocol.NewError(protocol.CodePermissionDenied, "the token does not grant %q on the prefix %q", permission, prefix)
}

func (v *Verifier) verifyInScope(token string, scope Scope) (*Grant, *protocol.Error) {
	grant, failure := v.verifyToken(token)
	if failure != nil || v == nil {
		return grant, failure
	}
	if failure := v.revocations.checkGrant(grant, scope); failure != nil {
		return nil, failure
	}
	return grant, nil
}

func (v *Verifier) verifyToken(token string) (*Grant, *protocol.Error) {
	switch {
	case v == nil:
		return unrestricted, nil
	case token == "":
		return nil, protocol.NewError(protocol.CodeTokenMissing, "this node requires a token")
	}
	if failure := protocol.ValidateTokenSize(token); failure != nil {
		return nil, failure
	}
	keySet := v.keySet.Load()
	grant, found := keySet.grants.Get(token)
	if !found {
		var err error
		if grant, err = v.parseToken(token, slices.Concat(keySet.keys, keySet.listSuspendedKeys())); errors.Is(err, jwt.ErrTokenExpired) {
			return nil, errExpired
		} else if err != nil {
			return nil, protocol.NewError(protocol.CodeTokenInvalid, "%v", err)
		}
		if !keySet.hasKey(grant.key) {
			return nil, errKeySuspended
		}
		keySet.grants.Add(token, grant)
	}
	now := v.config.ReadClock()
	if !grant.claims.ExpiresAt.After(now) {
		return nil, errExpired
	}
	if failure := v.checkLifetime(&grant.claims, now); failure != nil {
		return nil, failure
	}
	return grant, nil
}

func (v *Verifier) getLifetime(grant *Grant) time.Duration {
	return grant.claims.ExpiresAt.Sub(v.config.ReadClock())
}

// checkRestrictions refuses what the JWT library ignores, and RFC 7515 and RFC 7519 forbid ignoring.
func (v *Verifier) checkRestrictions(header map[string]any, claims *Claims) error {
	if _, found := header["crit"]; found {
		return errors.New(`the token has the header "crit", and this node supports no extension`)
	}
	if claims.Audience != nil && v.config.Audience == "" {
		return fmt.Errorf(`the token has "aud" %.100q, and this node has no token_audience`, strings.Join(claims.Audience, ", "))
	}
	return nil
}

// parseToken tries each key. The parser validates claims only after the signature.
func (v *Verifier) parseToken(token string, keys []publicKey) (grant *Grant, err error) {
	if len(keys) == 0 {
		return nil, errors.New("no file in this node's token_key_files has a key")
	}
	for _, key := range keys {
		grant = &Grant{key: key}
		var parsed *jwt.Token
		parsed, err = v.parser.ParseWithClaims(token, &grant.claims, func(*jwt.Token) (any, error) { return key, nil })
		if err == nil {
			grant.tenant = grant.claims.computeTenant()
			return grant, v.checkRestrictions(parsed.Header, &grant.claims)
		}
		if !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			break
		}
	}
	return grant, err
}
