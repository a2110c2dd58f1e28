package pki

import (
	"crypto/x509"
	"path/filepath"
	"slices"

	"github.com/bivane/fabric/internal/security/pemfile"
)

// ListHosts returns the DNS names and IP addresses for which HTTPS clients accept certificate.
func ListHosts(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// ReadNodeHosts returns the hosts of the certificate that IssueNodeCertificate wrote to directory for node.
func ReadNodeHosts(directory, node string) ([]string, error) {
	certificate, err := ReadCertificate(filepath.Join(directory, node+".crt"))
	if err != nil {
		return nil, err
	}
	return ListHosts(certificate), nil
}

// ReadCertificate returns the first certificate of a PEM file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	blocks, err := pemfile.ReadBlocks(path)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(blocks[0].Bytes)
}
