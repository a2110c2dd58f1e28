// Package authtest issues tokens for tests.
package authtest

import (
	"crypto"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/security/auth"
)

// Issuer holds a new key pair.
type Issuer struct {
	PrivateKeyFile, PublicKeyFile string
	// Verifier accepts the Issuer's tokens.
	Verifier *auth.Verifier

	t   testing.TB
	key crypto.Signer
}

// NewIssuer generates a key pair in a temporary directory.
func NewIssuer(t testing.TB) *Issuer {
	directory := t.TempDir()
	issuer := &Issuer{t: t, PrivateKeyFile: filepath.Join(directory, "token.key"), PublicKeyFile: filepath.Join(directory, "token.pub")}
	err := auth.GenerateKeyPair(issuer.PrivateKeyFile, issuer.PublicKeyFile)
	require.NoError(t, err)
	issuer.key, err = auth.LoadPrivateKey(issuer.PrivateKeyFile)
	require.NoError(t, err)
	issuer.Verifier, err = auth.NewVerifier(auth.Config{KeyFiles: []string{issuer.PublicKeyFile}})
	require.NoError(t, err)
	return issuer
}

// IssueToken returns a token for one document. Its expiry is rounded down to a second.
func (i *Issuer) IssueToken(documentID string, lifetime time.Duration, permissions ...auth.Permission) string {
	return i.SignClaims(auth.Claims{Document: &documentID, Permissions: permissions}, lifetime)
}

// SignClaims returns a token with claims that expires after lifetime.
func (i *Issuer) SignClaims(claims auth.Claims, lifetime time.Duration) string {
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(lifetime))
	token, err := auth.SignToken(i.key, &claims)
	require.NoError(i.t, err)
	return token
}
