package auth_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func getRefusal(verifier *auth.Verifier, token string) string {
	_, failure := verifier.Authorize(token, "notes", auth.Write)
	return failure.GetCode()
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func newClaims() auth.Claims {
	registered := jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}
	return auth.Claims{RegisteredClaims: registered, Prefix: new("notes"), Permissions: []auth.Permission{auth.Write}}
}

func TestMalformedAndForgedTokensAreInvalid(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	key, err := auth.LoadPrivateKey(issuer.PrivateKeyFile)
	require.NoError(t, err)
	signToken := func(method jwt.SigningMethod, key any, change func(*auth.Claims)) string {
		claims := newClaims()
		change(&claims)
		token, err := jwt.NewWithClaims(method, &claims).SignedString(key)
		require.NoError(t, err)
		return token
	}
	keepClaims, eddsa := func(*auth.Claims) {}, jwt.SigningMethodEdDSA
	require.Empty(t, getRefusal(issuer.Verifier, signToken(eddsa, key, keepClaims)))
	for name, token := range map[string]string{
		"unsigned":              signToken(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, keepClaims),
		"HMAC with public key":  signToken(jwt.SigningMethodHS256, []byte(readFile(t, issuer.PublicKeyFile)), keepClaims),
		"other key":             authtest.NewIssuer(t).SignClaims(newClaims(), time.Hour),
		"empty residency":       signToken(eddsa, key, func(c *auth.Claims) { c.Residency = new("") }),
		"other key and expired": authtest.NewIssuer(t).SignClaims(newClaims(), -time.Hour),
		"no expiry":             signToken(eddsa, key, func(c *auth.Claims) { c.ExpiresAt = nil }),
		"not valid yet":         signToken(eddsa, key, func(c *auth.Claims) { c.NotBefore = c.ExpiresAt }),
		"no scope":              signToken(eddsa, key, func(c *auth.Claims) { c.Prefix = nil }),
		"two scopes":            signToken(eddsa, key, func(c *auth.Claims) { c.Document = new("notes") }),
		"no permissions":        signToken(eddsa, key, func(c *auth.Claims) { c.Permissions = nil }),
		"oversized":             signToken(eddsa, key, func(c *auth.Claims) { c.Subject = strings.Repeat("x", protocol.MaxTokenBytes) }),
	} {
		require.Equal(t, protocol.CodeTokenInvalid, getRefusal(issuer.Verifier, token), name)
	}
}

func TestClusterAccessNeedsAdminOnEmptyPrefix(t *testing.T) {
	issuer, admin := authtest.NewIssuer(t), []auth.Permission{auth.Admin}
	_, refusal := issuer.Verifier.AuthorizeCluster(issuer.SignClaims(auth.Claims{Prefix: new(""), Permissions: admin}, time.Hour))
	require.Nil(t, refusal)
	for _, claims := range []auth.Claims{
		{Prefix: new("team/"), Permissions: admin},
		{Document: new(""), Permissions: admin},
		{Prefix: new(""), Permissions: []auth.Permission{auth.Write, auth.Snapshot}},
	} {
		_, refusal := issuer.Verifier.AuthorizeCluster(issuer.SignClaims(claims, time.Hour))
		require.Equal(t, protocol.CodePermissionDenied, refusal.GetCode())
	}
}

func TestKeysOfAnIdentityProviderInOneWindowsFile(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	keys := []crypto.Signer{rsaKey, ecdsaKey}
	path := filepath.Join(t.TempDir(), "keys")
	content := "\ufeff"
	for _, key := range keys {
		der, err := x509.MarshalPKIXPublicKey(key.Public())
		require.NoError(t, err)
		content += strings.ReplaceAll(string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})), "\n", "\r\n")
	}
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	verifier, err := auth.NewVerifier(auth.Config{KeyFiles: []string{path}, Issuer: "login", Audience: "fabric"})
	require.NoError(t, err)
	for _, key := range keys {
		for names, expected := range map[[2]string]string{{"login", "fabric"}: "", {"login", "other"}: "token_invalid", {"", "fabric"}: "token_invalid"} {
			claims := newClaims()
			claims.Issuer, claims.Audience = names[0], names[1:]
			token, err := auth.SignToken(key, &claims)
			require.NoError(t, err)
			require.Equal(t, expected, getRefusal(verifier, token))
		}
	}
}

func TestKeyRotation(t *testing.T) {
	old, next := authtest.NewIssuer(t), authtest.NewIssuer(t)
	verifier := old.Verifier
	oldToken := old.SignClaims(newClaims(), time.Hour)
	nextToken := next.SignClaims(newClaims(), time.Hour)
	reloadKeys := func(content string) error {
		require.NoError(t, os.WriteFile(old.PublicKeyFile, []byte(content), 0o600))
		return verifier.Reload()
	}
	grant, _ := verifier.Authorize(oldToken, "notes", auth.Read)
	ended := make(chan *protocol.Error, 1)
	defer verifier.Watch(grant, "notes", nil, func(failure *protocol.Error) { ended <- failure })()

	require.NoError(t, reloadKeys(readFile(t, old.PublicKeyFile)+readFile(t, next.PublicKeyFile)))
	require.ErrorContains(t, reloadKeys(readFile(t, next.PrivateKeyFile)), "only public keys")
	require.ErrorContains(t, reloadKeys(""), "no PEM block")
	nextKey := readFile(t, next.PublicKeyFile)
	require.ErrorContains(t, reloadKeys(nextKey+nextKey[:len(nextKey)/2]), "1 of 2 PEM blocks")
	require.Empty(t, getRefusal(verifier, oldToken)+getRefusal(verifier, nextToken))
	require.Empty(t, ended)

	require.NoError(t, reloadKeys(readFile(t, next.PublicKeyFile)))
	require.Equal(t, protocol.CodeTokenInvalid, getRefusal(verifier, oldToken))
	require.Equal(t, protocol.CodeTokenExpired, (<-ended).Code)
}

func TestWatchedTokenWarnsAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := authtest.NewIssuer(t)
		startedAt := time.Now()
		events := make(chan time.Duration)
		token := issuer.SignClaims(newClaims(), time.Hour)
		grant, _ := issuer.Verifier.Authorize(token, "notes", auth.Write)
		issuer.Verifier.Watch(grant, "notes", func() { events <- time.Since(startedAt) }, func(*protocol.Error) { events <- time.Since(startedAt) })
		require.Equal(t, []time.Duration{time.Hour - 30*time.Second, time.Hour}, []time.Duration{<-events, <-events})
		require.Equal(t, protocol.CodeTokenExpired, getRefusal(issuer.Verifier, token), "the cached grant expires too")
	})
}
