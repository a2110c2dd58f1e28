// Package pki creates and loads the certificates with which nodes authenticate each other. A node
// certificate has the node's name as its common name and the site as its organisational unit.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/bivane/fabric/internal/security/pemfile"
)

const (
	authorityName     = "ca"
	authorityValidity = 10 * 365 * 24 * time.Hour
	nodeValidity      = 2 * 365 * 24 * time.Hour
	// clockSkewMargin lets a node with a slow clock accept a new certificate.
	clockSkewMargin = 24 * time.Hour
)

// CreateAuthority writes a new certificate authority to directory as ca.crt and ca.key. If either
// exists, it changes nothing and returns an error that wraps fs.ErrExist.
func CreateAuthority(directory string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	return CreateAuthorityWithKey(directory, key)
}

// CreateAuthorityWithKey is CreateAuthority with a given key. Authorities with the same key accept
// each other's certificates.
func CreateAuthorityWithKey(directory string, key crypto.Signer) error {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Bivane cluster authority"},
		NotAfter: time.Now().Add(authorityValidity),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, err := signCertificate(template, key.Public(), template, key)
	if err != nil {
		return err
	}
	return writeCertificate(directory, authorityName, certificate, key)
}

// IssueNodeCertificate writes NODE.crt and NODE.key to outputDirectory, signed by the authority in
// caDirectory. Peers ignore hosts, the DNS names and IP addresses that HTTPS clients verify. If
// either file exists, it changes nothing and returns an error that wraps fs.ErrExist.
func IssueNodeCertificate(caDirectory, outputDirectory, site, node string, hosts []string) error {
	if err := CheckNames(site, node, hosts); err != nil {
		return err
	}
	issuer, err := LoadAuthority(caDirectory)
	if err != nil {
		return err
	}
	certificate, key, err := issuer.createCertificate(site, node, hosts)
	if err != nil {
		return err
	}
	return writeCertificate(outputDirectory, node, certificate, key)
}

// IssueCertificate returns the content of the two files of IssueNodeCertificate. CheckNames must accept the arguments.
func (a *Authority) IssueCertificate(site, node string, hosts []string) (certificatePEM, keyPEM []byte, err error) {
	certificate, key, err := a.createCertificate(site, node, hosts)
	if err != nil {
		return nil, nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

func (a *Authority) createCertificate(site, node string, hosts []string) (*pem.Block, crypto.Signer, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node, OrganizationalUnit: []string{site}},
		NotAfter:    time.Now().Add(nodeValidity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	setHosts(template, hosts)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := signCertificate(template, key.Public(), a.certificate.Leaf, a.certificate.PrivateKey)
	return certificate, key, err
}

// CheckNames returns an error unless a node certificate can have these names.
func CheckNames(site, node string, hosts []string) error {
	err := errors.Join(checkName("site", site), checkName("node", node))
	for _, host := range hosts {
		isInvalid := func(character rune) bool {
			return character <= ' ' || character > unicode.MaxASCII || strings.ContainsRune(":/[]\"'", character)
		}
		if net.ParseIP(host) == nil && (host == "" || strings.ContainsFunc(host, isInvalid)) {
			err = errors.Join(err, fmt.Errorf("host %q must be a DNS name or an IP address, in ASCII and without a scheme or port", host))
		}
	}
	return err
}

// IsIssuedBy reports whether an authority in the PEM file at path has signed certificate, which may have expired.
func IsIssuedBy(certificate *x509.Certificate, path string) bool {
	authorities, _, _ := loadAuthorities(path)
	return slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool { return certificate.CheckSignatureFrom(authority) == nil })
}

// IsTrustedBy reports whether the PEM file at path has the key of this authority, whose certificate need not be self-signed.
func (a *Authority) IsTrustedBy(path string) bool {
	authorities, _, _ := loadAuthorities(path)
	return slices.ContainsFunc(authorities, func(trusted *x509.Certificate) bool {
		return slices.Equal(trusted.RawSubjectPublicKeyInfo, a.certificate.Leaf.RawSubjectPublicKeyInfo)
	})
}

func checkName(kind, name string) error {
	if name == "" || !utf8.ValidString(name) || strings.ContainsAny(name, `/\`) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s name %q must be non-empty UTF-8 without slashes or control characters", kind, name)
	}
	return nil
}

func signCertificate(template *x509.Certificate, publicKey crypto.PublicKey, issuer *x509.Certificate, issuerKey crypto.PrivateKey) (*pem.Block, error) {
	template.NotBefore = time.Now().Add(-clockSkewMargin)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate for %q: %w", template.Subject.CommonName, err)
	}
	return &pem.Block{Type: "CERTIFICATE", Bytes: certificate}, nil
}

func writeCertificate(directory, name string, certificate *pem.Block, key crypto.Signer) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	prefix := filepath.Join(directory, name)
	return pemfile.CreatePair(prefix+".key", key, prefix+".crt", certificate)
}
