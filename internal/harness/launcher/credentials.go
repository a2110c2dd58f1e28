package launcher

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/pki"
)

const (
	tokenKeyFileName = "token.pub"
	tokenLifetime    = auth.DefaultMaxLifetime
)

func (c *Cluster) getCertificatePath(name string) string {
	return c.getPath("emulation", "certificates", name)
}

// writeCredentials issues new certificates on each launch, so they never expire.
func (c *Cluster) writeCredentials() error {
	directory, secret := c.getCertificatePath(""), c.config.Secret
	// The stored cluster state has the signatures of the previous launch's authority.
	authorityKey, keyErr := auth.LoadPrivateKey(c.getCertificatePath("ca.key"))
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if secret == "" {
		secret = rand.Text()
	}
	if c.tokenKey = c.config.TokenKey; c.tokenKey == nil && (c.config.Secret != "" || c.config.RequiresTokens) {
		c.tokenKey = deriveKey(secret, "token")
	}
	if c.tokenKey != nil {
		if err := c.createToken(c.tokenKey); err != nil {
			return err
		}
	}
	if keyErr != nil || c.config.Secret != "" {
		authorityKey = deriveKey(secret, "authority")
	}
	if err := pki.CreateAuthorityWithKey(directory, authorityKey); err != nil {
		return err
	}
	for _, node := range c.listLocalNodes() {
		if err := pki.IssueNodeCertificate(directory, directory, node.Site, node.Name, []string{node.host}); err != nil {
			return err
		}
	}
	authorityPEM, err := os.ReadFile(c.getCertificatePath("ca.crt"))
	c.authorityPEM = authorityPEM
	c.tlsConfig.RootCAs.AppendCertsFromPEM(authorityPEM)
	return err
}

// AuthorityPEM returns the certificate of the cluster's authority.
func (c *Cluster) AuthorityPEM() []byte { return c.authorityPEM }

// TLSConfig returns a configuration that trusts that authority. The caller does not modify it.
func (c *Cluster) TLSConfig() *tls.Config { return c.tlsConfig }

// TokenKey returns the key that signs the cluster's tokens, or nil if its nodes need none.
func (c *Cluster) TokenKey() ed25519.PrivateKey { return c.tokenKey }

func deriveKey(secret, purpose string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(purpose + "\x00" + secret))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (c *Cluster) createToken(key ed25519.PrivateKey) error {
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return err
	}
	claims := &auth.Claims{Prefix: new(""), Permissions: []auth.Permission{auth.Admin}}
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(tokenLifetime))
	if c.token, err = auth.SignToken(key, claims); err != nil {
		return err
	}
	return WriteFile(c.getCertificatePath(tokenKeyFileName), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey}), 0o644)
}
