package node

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/pemfile"
	"github.com/bivane/fabric/internal/security/pki"
)

// secrets are the certificates and keys of a node, which it reloads while it runs.
type secrets struct {
	config      *config.Config
	credentials *pki.Credentials
	// caFile holds the authorities of credentials.
	caFile string
	// verifier is nil without token_key_files.
	verifier   *auth.Verifier
	tokenClock tokenClock
	// clusterVersion is nil until the fabric starts.
	clusterVersion   atomic.Pointer[version.Gate]
	httpsCertificate atomic.Pointer[tls.Certificate]
	// fileVersions is nil after a failed read.
	fileVersions []fileVersion
}

// fileVersion changes with a file's content, permissions or owner, even if its modification time is preserved.
type fileVersion struct {
	inode                        uint64
	modificationTime, changeTime unix.Timespec
}

func loadSecrets(config *config.Config) (s *secrets, err error) {
	s = &secrets{config: config}
	if err := s.loadCredentials(config.CAFile); err != nil {
		if config.FallbackCAFile == "" || s.loadCredentials(config.FallbackCAFile) != nil {
			return nil, fmt.Errorf("ca_file, cert_file, key_file: %w", err)
		}
	}
	if len(config.TokenKeyFiles) > 0 {
		s.verifier, err = auth.NewVerifier(auth.Config{
			KeyFiles: config.TokenKeyFiles, Issuer: config.TokenIssuer, Audience: config.TokenAudience, ReadClock: s.tokenClock.readTime,
			GetMaxLifetime: s.getMaxTokenLifetime,
		})
		if err != nil {
			return nil, fmt.Errorf("token_key_files: %w", err)
		}
	}
	return s, s.loadHTTPSCertificate()
}

// getMaxTokenLifetime has no limit during an upgrade, in which the nodes of release 0.3.0 accept the same tokens.
func (s *secrets) getMaxTokenLifetime() time.Duration {
	if gate := s.clusterVersion.Load(); gate == nil || !gate.IsFinalized() {
		return 0
	}
	return s.config.MaxTokenLifetime
}

func (s *secrets) loadCredentials(caFile string) (err error) {
	s.caFile = caFile
	s.fileVersions = s.readFileVersions()
	s.credentials, err = pki.LoadCredentials(caFile, s.config.CertFile, s.config.KeyFile)
	return err
}

func (s *secrets) loadHTTPSCertificate() error {
	if s.config.TLSCertFile == "" {
		return nil
	}
	certificate, err := pemfile.LoadKeyPair(s.config.TLSCertFile, s.config.TLSKeyFile)
	if err != nil {
		return fmt.Errorf("tls_cert_file, tls_key_file: %w", err)
	}
	if previous := s.httpsCertificate.Load(); previous != nil && len(pki.ListHosts(certificate.Leaf)) == 0 {
		if hosts := pki.ListHosts(previous.Leaf); len(hosts) > 0 {
			return fmt.Errorf("tls_cert_file: %s names no host, so HTTPS clients would refuse it; issue it with --host %s",
				s.config.TLSCertFile, strings.Join(hosts, ","))
		}
	}
	s.httpsCertificate.Store(&certificate)
	return nil
}

// reloadFiles replaces each secret whose files are valid.
func (s *secrets) reloadFiles() error {
	s.fileVersions = s.readFileVersions()
	err := s.credentials.Reload()
	if err == nil || !haveSameContent(s.config.CertFile, s.config.TLSCertFile) {
		err = errors.Join(err, s.loadHTTPSCertificate())
	}
	err = errors.Join(err, s.verifier.Reload())
	if errors.As(err, new(*fs.PathError)) || errors.Is(err, auth.ErrKeysMissing) || errors.As(err, new(*tls.CertificateVerificationError)) {
		s.fileVersions = nil // The cause may be transient, such as the limit on open files or a NotBefore, or a grace period may end.
	}
	return err
}

func haveSameContent(path, otherPath string) bool {
	content, err := os.ReadFile(path)
	otherContent, otherErr := os.ReadFile(otherPath)
	return err == nil && otherErr == nil && bytes.Equal(content, otherContent)
}

func (s *secrets) haveFilesChanged() bool {
	return !slices.Equal(s.fileVersions, s.readFileVersions())
}

// readFileVersions omits the files that are missing or not configured.
func (s *secrets) readFileVersions() (versions []fileVersion) {
	c := s.config
	for _, path := range append([]string{s.caFile, c.CertFile, c.KeyFile, c.TLSCertFile, c.TLSKeyFile}, c.TokenKeyFiles...) {
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil {
			versions = append(versions, fileVersion{status.Ino, status.Mtim, status.Ctim})
		}
	}
	return versions
}
