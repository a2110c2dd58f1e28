package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/security/pemfile"
)

// Authority is a certificate authority with its private key.
type Authority struct{ certificate tls.Certificate }

// LoadAuthority reads ca.crt and ca.key from directory.
func LoadAuthority(directory string) (*Authority, error) {
	prefix := filepath.Join(directory, authorityName)
	certificate, err := pemfile.LoadKeyPair(prefix+".crt", prefix+".key")
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	return &Authority{certificate}, nil
}

// Sign returns an operator's signature of message. A nil Authority returns nil.
func (a *Authority) Sign(message []byte) *wire.Signature {
	if a == nil {
		return nil
	}
	return &wire.Signature{Value: signMessage(a.certificate.PrivateKey.(crypto.Signer), message)}
}

// Signer implements host.Signer.
type Signer struct {
	Credentials *Credentials
	// Authority is nil, except at an emulated node.
	Authority *Authority
}

// GetCertificate implements host.Signer.
func (s Signer) GetCertificate() host.Certificate {
	return DescribeCertificate(s.Credentials.PeerConfig().Certificates[0].Leaf)
}

// SignAsNode implements host.Signer.
func (s Signer) SignAsNode(message []byte) *wire.Signature {
	certificate := &s.Credentials.PeerConfig().Certificates[0]
	return &wire.Signature{Certificates: slices.Concat(certificate.Certificate...), Value: signMessage(certificate.PrivateKey.(crypto.Signer), message)}
}

// SignAsOperator implements host.Signer.
func (s Signer) SignAsOperator(message []byte) *wire.Signature { return s.Authority.Sign(message) }

// Verify implements host.Signer. An entry outlives the certificate that has signed it, so that may have expired.
func (s Signer) Verify(message []byte, signature *wire.Signature) (site, node string, isValid bool) {
	current := s.Credentials.current.Load()
	isSignedBy := func(certificate *x509.Certificate) bool {
		return verifyMessage(certificate.PublicKey, message, signature.GetValue())
	}
	if len(signature.GetCertificates()) == 0 {
		return "", "", slices.ContainsFunc(current.authorities, isSignedBy)
	}
	chain, err := x509.ParseCertificates(signature.Certificates)
	if err != nil || !isSignedBy(chain[0]) {
		return "", "", false
	}
	identity, _, err := verifyChainAt(chain, current.roots, slices.MinFunc([]time.Time{time.Now(), chain[0].NotAfter}, time.Time.Compare))
	return identity.Site, identity.Node, err == nil
}

func signMessage(key crypto.Signer, message []byte) []byte {
	hash := crypto.SHA256
	if _, isEd25519 := key.Public().(ed25519.PublicKey); isEd25519 {
		hash = 0
	}
	signature, err := crypto.SignMessage(key, rand.Reader, message, hash)
	if err != nil {
		panic(fmt.Sprintf("sign with a %T that TLS has accepted: %v", key, err))
	}
	return signature
}

func verifyMessage(key crypto.PublicKey, message, signature []byte) bool {
	digest := sha256.Sum256(message)
	switch key := key.(type) {
	case ed25519.PublicKey:
		return ed25519.Verify(key, message, signature)
	case *ecdsa.PublicKey:
		return ecdsa.VerifyASN1(key, digest[:], signature)
	case *rsa.PublicKey:
		return rsa.VerifyPKCS1v15(key, crypto.SHA256, digest[:], signature) == nil
	default:
		return false
	}
}

// DescribeCertificate returns what a revocation compares.
func DescribeCertificate(certificate *x509.Certificate) host.Certificate {
	return host.Certificate{NotBefore: certificate.NotBefore.Unix(), KeyHash: sha256.Sum256(certificate.RawSubjectPublicKeyInfo)}
}
