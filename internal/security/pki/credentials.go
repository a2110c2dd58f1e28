package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/security/pemfile"
)

// Identity is what a node certificate names.
type Identity struct {
	Site, Node string
}

// ReadIdentity returns the names in a node certificate. It does not verify the certificate.
func ReadIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if subject.CommonName == "" || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("subject %q must have the node name as CN and the site as its one OU", subject)
	}
	return Identity{Site: subject.OrganizationalUnit[0], Node: subject.CommonName}, nil
}

// Credentials are a node's certificate and trusted authorities. They are safe for concurrent use.
type Credentials struct {
	caFile, certFile, keyFile string
	current                   atomic.Pointer[loadedCredentials]
}

type loadedCredentials struct {
	identity  Identity
	expiresAt time.Time
	// roots is the pool of authorities.
	authorities []*x509.Certificate
	roots       *x509.CertPool
	config      *tls.Config
}

// LoadCredentials reads PEM files. caFile may hold several authorities, for a rotation.
func LoadCredentials(caFile, certFile, keyFile string) (*Credentials, error) {
	c := &Credentials{caFile: caFile, certFile: certFile, keyFile: keyFile}
	if err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the files again. After an error the old credentials stay in use.
func (c *Credentials) Reload() error {
	authorities, roots, err := loadAuthorities(c.caFile)
	if err != nil {
		return fmt.Errorf("read the certificate authority: %w", err)
	}
	certificate, err := pemfile.LoadKeyPair(c.certFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", c.certFile, c.keyFile, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return fmt.Errorf("parse certificate %s: %w", c.certFile, err)
	}
	identity, expiresAt, err := verifyChain(chain, roots)
	if err != nil {
		return fmt.Errorf("verify certificate %s against %s: %w", c.certFile, c.caFile, err)
	}
	if previous := c.current.Load(); previous != nil && previous.identity != identity {
		return fmt.Errorf("certificate %s names node %q of site %q, but this is node %q of site %q",
			c.certFile, identity.Node, identity.Site, c.Node(), c.Site())
	}
	c.current.Store(&loadedCredentials{identity, expiresAt, authorities, roots, buildPeerConfig(certificate, roots)})
	return nil
}

// loadAuthorities refuses a malformed certificate, which x509.CertPool.AppendCertsFromPEM would skip.
func loadAuthorities(path string) (authorities []*x509.Certificate, roots *x509.CertPool, err error) {
	blocks, err := pemfile.ReadBlocks(path)
	if err != nil {
		return nil, nil, err
	}
	roots = x509.NewCertPool()
	for index, block := range blocks {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: PEM block %d, of type %q, is not a valid certificate: %w", path, index+1, block.Type, err)
		}
		authorities = append(authorities, authority)
		roots.AddCert(authority)
	}
	return authorities, roots, nil
}

// Site returns the site that the certificate names.
func (c *Credentials) Site() string { return c.current.Load().identity.Site }

// Node returns the node that the certificate names.
func (c *Credentials) Node() string { return c.current.Load().identity.Node }

// ExpiresAt returns when the node certificate or an authority above it expires, whichever is first.
func (c *Credentials) ExpiresAt() time.Time { return c.current.Load().expiresAt }

// PeerConfig returns the read-only TLS configuration for both ends of a connection between nodes.
func (c *Credentials) PeerConfig() *tls.Config { return c.current.Load().config }

// PeerVerification is the certificate chain of an open connection, with the result of its last check.
type PeerVerification struct {
	Chain     []*x509.Certificate
	roots     *x509.CertPool
	expiresAt time.Time
}

// VerifyPeer returns an error if peer's chain has expired, or its authority has been removed. It checks
// signatures only after a reload or at the expiry.
func (c *Credentials) VerifyPeer(peer *PeerVerification) error {
	roots := c.current.Load().roots
	if peer.roots == roots && time.Now().Before(peer.expiresAt) {
		return nil
	}
	_, expiresAt, err := verifyChain(peer.Chain, roots)
	peer.roots, peer.expiresAt = roots, expiresAt
	return err
}

func buildPeerConfig(certificate tls.Certificate, roots *x509.CertPool) *tls.Config {
	return &tls.Config{
		Certificates:     []tls.Certificate{certificate},
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A peer is identified by its name and not by its address. VerifyConnection checks the
		// chain in both directions, and the link layer checks the name.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, _, err := verifyChain(state.PeerCertificates, roots)
			return err
		},
		SessionTicketsDisabled: true,
		// A frame is useless until it is complete, so small records would only add system calls.
		DynamicRecordSizingDisabled: true,
	}
}

// verifyChain checks chain, which is not empty, against roots. expiresAt is when its longest-lived
// path to a root becomes invalid.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool) (identity Identity, expiresAt time.Time, err error) {
	return verifyChainAt(chain, roots, time.Now())
}

func verifyChainAt(chain []*x509.Certificate, roots *x509.CertPool, now time.Time) (identity Identity, expiresAt time.Time, err error) {
	options := x509.VerifyOptions{
		CurrentTime: now, Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return Identity{}, time.Time{}, &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	for _, path := range paths {
		earliest := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if earliest.NotAfter.After(expiresAt) {
			expiresAt = earliest.NotAfter
		}
	}
	identity, err = ReadIdentity(chain[0])
	return identity, expiresAt, err
}
