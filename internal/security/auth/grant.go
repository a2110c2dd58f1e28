// Package auth issues and verifies the JSON Web Tokens that give clients access to documents.
// A node holds only public keys.
package auth

import (
	"crypto"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/internal/host/admission"
)

// Permission is one kind of access.
type Permission string

// Each permission includes Read, and Admin includes all.
const (
	Read     Permission = "read"
	Write    Permission = "write"
	Snapshot Permission = "snapshot"
	// History allows reading the content that snapshots have replaced.
	History Permission = "history"
	Admin   Permission = "admin"
)

// Monitor on the empty prefix allows scraping a node's metrics. It gives no access to documents.
const Monitor Permission = "monitor"

// SignToken returns a token with claims, signed by key.
func SignToken(key crypto.Signer, claims *Claims) (string, error) {
	if err := claims.Validate(); err != nil {
		return "", err
	}
	method, err := selectMethod(key.Public())
	if err != nil {
		return "", err
	}
	return jwt.NewWithClaims(method, claims).SignedString(key)
}

// Grant is a verified token. It is immutable.
type Grant struct {
	claims Claims
	// key verified the signature.
	key    publicKey
	tenant admission.Tenant
}

// unrestricted is the grant of every client of a node without authentication.
var unrestricted = &Grant{claims: Claims{Prefix: new(""), Permissions: []Permission{Admin}}}

// Subject returns the "sub" claim, or "" without one.
func (g *Grant) Subject() string { return g.claims.Subject }

// GetIssueTime returns wire.Append.TokenIssuedAt. It is 0 for a grant without a subject, which no revocation can name.
func (g *Grant) GetIssueTime() int64 {
	switch {
	case g.claims.Subject == "":
		return 0
	case g.claims.IssuedAt == nil:
		return 1
	default:
		return max(1, g.claims.IssuedAt.Unix())
	}
}

// Tenant identifies the token's prefix, or else its subject, or else its document. It is equal at all nodes.
// A node without authentication has only admission.NoTenant.
func (g *Grant) Tenant() admission.Tenant { return g.tenant }

func (c *Claims) computeTenant() admission.Tenant {
	name := "subject " + c.Subject
	if c.Prefix != nil && *c.Prefix != "" {
		name = "prefix " + strings.TrimSuffix(*c.Prefix, "/")
	} else if c.Document != nil && c.Subject == "" {
		name = "document " + *c.Document
	}
	hash := sha256.Sum256([]byte(name))
	return admission.Tenant(max(1, binary.BigEndian.Uint32(hash[:])))
}

// IsBot reports whether the "placement" claim is false.
func (g *Grant) IsBot() bool { return g.claims.Placement != nil && !*g.claims.Placement }

// Allows reports whether the grant includes permission on documentID.
func (g *Grant) Allows(documentID string, permission Permission) bool {
	return g.claims.coversDocument(documentID) && slices.ContainsFunc(g.claims.Permissions, func(granted Permission) bool {
		return granted == permission || granted == Admin || permission == Read && granted != Monitor
	})
}

// GetBearerToken returns the token in the Authorization header of r, or "".
func GetBearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
