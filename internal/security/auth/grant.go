// Package auth issues and verifies the JSON Web Tokens that give clients access to documents.
// A node holds only public keys.
package auth

import (
	"crypto"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client/protocol"
)

// Permission is one kind of access.
type Permission string

// Each permission includes Read, and Admin includes all.
const (
	Read     Permission = "read"
	Write    Permission = "write"
	Snapshot Permission = "snapshot"
	Admin    Permission = "admin"
)

// Monitor on the empty prefix allows scraping a node's metrics. It gives no access to documents.
const Monitor Permission = "monitor"

// Claims is the payload of a token. It has exactly one of Document and Prefix.
type Claims struct {
	jwt.RegisteredClaims
	Document *string `json:"document,omitempty"`
	// Prefix covers each document whose ID starts with it. The empty prefix covers all.
	Prefix      *string      `json:"prefix,omitempty"`
	Permissions []Permission `json:"permissions"`
}

// Validate implements jwt.ClaimsValidator.
func (c *Claims) Validate() error {
	if (c.Document == nil) == (c.Prefix == nil) {
		return errors.New(`exactly one of "document" and "prefix" is required`)
	}
	if len(c.Subject) > protocol.MaxIDBytes {
		return fmt.Errorf(`"sub" has %d bytes; the limit is %d`, len(c.Subject), protocol.MaxIDBytes)
	}
	if len(c.Permissions) == 0 {
		return errors.New(`"permissions" is empty`)
	}
	for _, permission := range c.Permissions {
		if !slices.Contains([]Permission{Read, Write, Snapshot, Admin, Monitor}, permission) {
			return fmt.Errorf("permission %.32q is not read, write, snapshot, admin or monitor", permission)
		}
	}
	return nil
}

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
	key publicKey
}

// unrestricted is the grant of every client of a node without authentication.
var unrestricted = &Grant{claims: Claims{Prefix: new(""), Permissions: []Permission{Admin}}}

// Subject returns the "sub" claim, or "" without one.
func (g *Grant) Subject() string { return g.claims.Subject }

// Allows reports whether the grant includes permission on documentID.
func (g *Grant) Allows(documentID string, permission Permission) bool {
	claims := &g.claims
	if claims.Document != nil && *claims.Document != documentID || claims.Prefix != nil && !strings.HasPrefix(documentID, *claims.Prefix) {
		return false
	}
	return slices.ContainsFunc(claims.Permissions, func(granted Permission) bool {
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
