package pki_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/security/pemfile"
	"github.com/bivane/fabric/internal/security/pki"
)

func createCertificates(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "são paulo", "node", []string{"localhost", "127.0.0.1"}))
	return directory
}

func loadCredentials(caDirectory, directory string) (*pki.Credentials, error) {
	return pki.LoadCredentials(filepath.Join(caDirectory, "ca.crt"),
		filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
}

func TestCertificateNamesSiteNodeAndHosts(t *testing.T) {
	directory := createCertificates(t)
	credentials, err := loadCredentials(directory, directory)
	require.NoError(t, err)
	require.Equal(t, []string{"são paulo", "node"}, []string{credentials.Site(), credentials.Node()})
	require.NoError(t, credentials.PeerConfig().Certificates[0].Leaf.VerifyHostname("127.0.0.1"))
	info, err := os.Stat(filepath.Join(directory, "node.key"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestExistingKeysAreNeverOverwritten(t *testing.T) {
	directory := createCertificates(t)
	require.ErrorIs(t, pki.CreateAuthority(directory), fs.ErrExist)
	require.ErrorIs(t, pki.IssueNodeCertificate(directory, directory, "site", "ca", nil), fs.ErrExist)
	require.ErrorContains(t, pki.IssueNodeCertificate(directory, directory, "site", "../node", nil), "without slashes")
	require.ErrorContains(t, pki.IssueNodeCertificate(directory, directory, "site", "other", []string{"host:7400"}),
		"without a scheme or port")
	_, err := loadCredentials(directory, directory)
	require.NoError(t, err)
}

func TestLoadRejectsAnotherAuthority(t *testing.T) {
	_, err := loadCredentials(createCertificates(t), createCertificates(t))
	require.ErrorContains(t, err, "unknown authority")
}

func TestReloadAcceptsOnlyTheSameIdentity(t *testing.T) {
	directory := createCertificates(t)
	credentials, err := loadCredentials(directory, directory)
	require.NoError(t, err)
	original := credentials.PeerConfig()
	reissueCertificate := func(site string) {
		require.NoError(t, os.Remove(filepath.Join(directory, "node.crt")))
		require.NoError(t, os.Remove(filepath.Join(directory, "node.key")))
		require.NoError(t, pki.IssueNodeCertificate(directory, directory, site, "node", nil))
	}
	reissueCertificate("paris")
	require.ErrorContains(t, credentials.Reload(), `of site "paris"`)
	require.Same(t, original, credentials.PeerConfig())
	reissueCertificate("são paulo")
	require.NoError(t, credentials.Reload())
	require.NotSame(t, original, credentials.PeerConfig())
}

func TestEveryAuthorityInTheFileIsLoadedOrRefused(t *testing.T) {
	directory := createCertificates(t)
	caFile := filepath.Join(directory, "ca.crt")
	content, err := os.ReadFile(caFile)
	require.NoError(t, err)
	authority := string(content)
	loadAuthorities := func(content string) error {
		require.NoError(t, os.WriteFile(caFile, []byte(content), 0o600))
		_, err := loadCredentials(directory, directory)
		return err
	}
	require.ErrorContains(t, loadAuthorities(authority+authority[:len(authority)/2]), "1 of 2 PEM blocks")
	lines := strings.SplitAfter(authority, "\n")
	require.ErrorContains(t, loadAuthorities(authority+strings.Join(slices.Delete(lines, 2, 3), "")), "block 2")
	require.NoError(t, loadAuthorities("\ufeff"+authority))
}

func TestCredentialsExpireWithTheirAuthority(t *testing.T) {
	directory := t.TempDir()
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	expected := time.Now().Add(time.Hour).Truncate(time.Second)
	template := &x509.Certificate{NotAfter: expected, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
	authority, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	prefix := filepath.Join(directory, "ca")
	require.NoError(t, pemfile.CreatePair(prefix+".key", key, prefix+".crt", &pem.Block{Type: "CERTIFICATE", Bytes: authority}))
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "site", "node", nil))
	credentials, err := loadCredentials(directory, directory)
	require.NoError(t, err)
	require.Equal(t, expected.UTC(), credentials.ExpiresAt())
}
