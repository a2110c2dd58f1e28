package pki

import (
	"crypto/x509"
	"net"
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

func setHosts(certificate *x509.Certificate, hosts []string) {
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			certificate.IPAddresses = append(certificate.IPAddresses, address)
		} else {
			certificate.DNSNames = append(certificate.DNSNames, host)
		}
	}
}

// HasHosts reports whether certificate was issued with hosts.
func HasHosts(certificate *x509.Certificate, hosts []string) bool {
	expected := &x509.Certificate{}
	setHosts(expected, hosts)
	return slices.Equal(ListHosts(certificate), ListHosts(expected))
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
