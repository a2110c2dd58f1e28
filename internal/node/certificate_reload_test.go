package node

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/pki"
)

// loadSharedCertificate returns secrets whose peer certificate in directory also serves HTTPS.
func loadSharedCertificate(t *testing.T, directory string) *secrets {
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "paris", "paris-1", []string{"localhost"}))
	certFile, keyFile := filepath.Join(directory, "paris-1.crt"), filepath.Join(directory, "paris-1.key")
	loaded, err := loadSecrets(&config.Config{
		CAFile: filepath.Join(directory, "ca.crt"), CertFile: certFile, KeyFile: keyFile, TLSCertFile: certFile, TLSKeyFile: keyFile,
	})
	require.NoError(t, err)
	return loaded
}

func TestRefusedPeerCertificateDoesNotServeHTTPS(t *testing.T) {
	directory := t.TempDir()
	loaded := loadSharedCertificate(t, directory)
	expected := loaded.httpsCertificate.Load()
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "paris", "paris-2", []string{"paris-2.example"}))
	require.NoError(t, os.Rename(filepath.Join(directory, "paris-2.crt"), loaded.config.CertFile))
	require.NoError(t, os.Rename(filepath.Join(directory, "paris-2.key"), loaded.config.KeyFile))
	require.ErrorContains(t, loaded.reloadFiles(), "paris-2")
	require.Equal(t, expected.Leaf.DNSNames, loaded.httpsCertificate.Load().Leaf.DNSNames)
}

func TestCertificateIsLoadedOnceItBecomesValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		loaded := loadSharedCertificate(t, directory)
		authority, err := tls.LoadX509KeyPair(loaded.caFile, filepath.Join(directory, "ca.key"))
		require.NoError(t, err)
		renewed := *loaded.httpsCertificate.Load().Leaf
		renewed.NotBefore, renewed.NotAfter = time.Now().Add(time.Minute), renewed.NotAfter.Add(time.Hour)
		encoded, err := x509.CreateCertificate(rand.Reader, &renewed, authority.Leaf, renewed.PublicKey, authority.PrivateKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(loaded.config.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
		require.ErrorContains(t, loaded.reloadFiles(), "not yet valid")

		time.Sleep(time.Minute)
		require.True(t, loaded.haveFilesChanged())
		require.NoError(t, loaded.reloadFiles())
		require.Equal(t, renewed.NotAfter, loaded.credentials.ExpiresAt())
	})
}
