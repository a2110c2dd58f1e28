// Package pki creates and loads the certificates with which nodes authenticate each other. A node
// certificate has the node's name as its common name and the site as its organisational unit.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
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
	return writeCertificate(directory, authorityName, template, key, nil)
}

// IssueNodeCertificate writes NODE.crt and NODE.key to outputDirectory, signed by the authority in
// caDirectory. Peers ignore hosts, the DNS names and IP addresses that HTTPS clients verify. If
// either file exists, it changes nothing and returns an error that wraps fs.ErrExist.
func IssueNodeCertificate(caDirectory, outputDirectory, site, node string, hosts []string) error {
	if err := errors.Join(checkName("site", site), checkName("node", node)); err != nil {
		return err
	}
	issuer, err := LoadAuthority(caDirectory)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node, OrganizationalUnit: []string{site}},
		NotAfter:    time.Now().Add(nodeValidity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host == "" || strings.ContainsAny(host, ":/ ") {
			return fmt.Errorf("host %q must be a DNS name or an IP address, without a scheme or port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	return writeCertificate(outputDirectory, node, template, key, &issuer.certificate)
}

func checkName(kind, name string) error {
	if name == "" || !utf8.ValidString(name) || strings.ContainsAny(name, `/\`) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s name %q must be non-empty UTF-8 without slashes or control characters", kind, name)
	}
	return nil
}

// writeCertificate signs template for key. A nil issuer makes it self-signed.
func writeCertificate(directory, name string, template *x509.Certificate, key crypto.Signer, issuer *tls.Certificate) error {
	parent, signer := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	template.NotBefore = time.Now().Add(-clockSkewMargin)
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return fmt.Errorf("sign the certificate for %q: %w", name, err)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	prefix := filepath.Join(directory, name)
	return pemfile.CreatePair(prefix+".key", key, prefix+".crt", &pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}
