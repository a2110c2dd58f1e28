package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/pemfile"
	"github.com/bivane/fabric/internal/security/pki"
)

// The files of a node's directory.
const (
	configFile      = "node.toml"
	authorityFile   = "ca.crt"
	certificateFile = "node.crt"
	keyFile         = "node.key"
	tokenKeyFile    = "token.pub"
)

// sharedKeysFile is beside the nodes' directories, and lists the keys of the last run's shared settings.
const sharedKeysFile = ".shared-keys"

// renewalPeriod is how long before its expiry a certificate is replaced.
const renewalPeriod = 365 * 24 * time.Hour

const configHeader = "# Written by bivane provision, which overwrites it. Change the inventory or its settings instead.\n"

// newDefaultValues returns the keys that deploy/node.toml sets, apart from the seeds.
func newDefaultValues() config.Values {
	return config.Values{
		"data_dir": "/var/lib/bivane", "ca_file": authorityFile, "cert_file": certificateFile, "key_file": keyFile,
		"peer_listen": ":7401", "client_listen": ":7400", "admin_listen": "127.0.0.1:7402",
		"token_key_files": []any{tokenKeyFile}, "tls_cert_file": certificateFile, "tls_key_file": keyFile,
	}
}

// Outcome says how a node's directory has changed.
type Outcome string

// A node reloads its certificate and keys by itself, so only OutcomeReconfigured needs a restart.
const (
	OutcomeCreated      Outcome = "created"
	OutcomeReconfigured Outcome = "reconfigured"
	OutcomeRenewed      Outcome = "renewed"
	OutcomeUnchanged    Outcome = "unchanged"
)

// Output is a directory with one subdirectory for each node.
type Output struct {
	Directory string
	// RenewsAll replaces every certificate, and not only those that expire within renewalPeriod or have other hosts.
	RenewsAll bool
}

// Credentials are the same for all nodes.
type Credentials struct {
	Authority *pki.Authority
	// AuthorityFile holds the authorities that nodes trust. TokenKeyFile is read only for a machine that NeedsTokenKey.
	AuthorityFile, TokenKeyFile string
}

// NeedsTokenKey reports whether the machine's configuration names the copy of Credentials.TokenKeyFile.
func (m *Machine) NeedsTokenKey() bool {
	return slices.Contains(m.settings.TokenKeyFiles, tokenKeyFile)
}

// ListNodes returns the names of the nodes that have been written.
func (o Output) ListNodes() (names []string, err error) {
	entries, err := os.ReadDir(o.Directory)
	for _, entry := range entries {
		if _, err := os.Stat(filepath.Join(o.Directory, entry.Name(), certificateFile)); err == nil {
			names = append(names, entry.Name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (o Output) getPath(m *Machine, name string) string {
	return filepath.Join(o.Directory, m.Name, name)
}

// CheckChange refuses a machine whose earlier files show that the cluster would refuse its new ones.
func (o Output) CheckChange(m *Machine, credentials Credentials) error {
	certificate, err := pki.ReadCertificate(o.getPath(m, certificateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; delete the file to get a new certificate", err)
	}
	if identity, _ := pki.ReadIdentity(certificate); identity.Site != m.Site {
		return fmt.Errorf("line %d: node %q has been at site %q, and a name cannot move; give it a new name", m.line, m.Name, identity.Site)
	}
	isIssuerTrusted, trustedFile := pki.IsIssuedBy(certificate, credentials.AuthorityFile), o.getPath(m, authorityFile)
	// A missing or damaged trustedFile proves nothing, and is written again.
	if isIssuerTrusted && pki.IsIssuedBy(certificate, trustedFile) && !credentials.Authority.IsTrustedBy(trustedFile) {
		return fmt.Errorf("node %q does not trust the first authority in %s, which is retired or not introduced yet; correct --ca-dir",
			m.Name, credentials.AuthorityFile)
	}
	if !o.RenewsAll && !isIssuerTrusted {
		return fmt.Errorf("no authority in %s has issued the certificate of node %q; correct --ca-dir, or replace the certificate with --renew",
			credentials.AuthorityFile, m.Name)
	}
	previous, _ := config.ReadValues(o.getPath(m, configFile))
	if settings, _ := previous.Validate(); previous != nil && settings != nil {
		if domain := (&Machine{Site: m.Site, settings: settings}).getFailureDomain(); domain != m.getFailureDomain() {
			return fmt.Errorf("line %d: site %q has had the failure_domain %q, which cannot change once the site has joined; if it has not, delete %s",
				m.line, m.Site, domain, o.getPath(m, configFile))
		}
	}
	return nil
}

// CheckSharedKeys refuses a machine whose earlier configuration has a value that no column explains. It is for a run without shared settings.
func (o Output) CheckSharedKeys(m *Machine) error {
	previous, _ := config.ReadValues(o.getPath(m, configFile))
	recorded, _ := os.ReadFile(filepath.Join(o.Directory, sharedKeysFile))
	for _, key := range slices.Sorted(maps.Keys(previous)) {
		isFromInventory := key == "seeds" || key == "peer_advertise" || slices.Contains(m.titles, key)
		wasShared := !isFromInventory || slices.Contains(strings.Fields(string(recorded)), key)
		if wasShared && fmt.Sprint(previous[key]) != fmt.Sprint(m.values[key]) {
			return fmt.Errorf("node %q would lose its value of %s; pass --settings as in the earlier run, or with an empty file to drop the value", m.Name, key)
		}
	}
	return nil
}

// RecordSharedKeys lets a later CheckSharedKeys tell a value of shared from that of a cell which was cleared since.
func (o Output) RecordSharedKeys(shared config.Values) error {
	return replaceFile(filepath.Join(o.Directory, sharedKeysFile), []byte(strings.Join(slices.Sorted(maps.Keys(shared)), "\n")))
}

// WriteMachine writes the files of m that are missing or differ.
func (o Output) WriteMachine(m *Machine, credentials Credentials) (Outcome, error) {
	_, statErr := os.Stat(o.getPath(m, configFile))
	files, err := o.buildFiles(m, credentials)
	if err = errors.Join(err, os.MkdirAll(o.getPath(m, ""), 0o700)); err != nil {
		return "", err
	}
	outcome := OutcomeUnchanged
	for _, name := range []string{authorityFile, tokenKeyFile, keyFile, certificateFile, configFile} {
		if previous, _ := os.ReadFile(o.getPath(m, name)); files[name] == nil || bytes.Equal(previous, files[name]) {
			continue
		}
		if err := replaceFile(o.getPath(m, name), files[name]); err != nil {
			return "", err
		}
		if outcome = OutcomeRenewed; name == configFile {
			outcome = OutcomeReconfigured
		}
	}
	if statErr != nil {
		return OutcomeCreated, nil
	}
	return outcome, nil
}

// buildFiles omits a certificate that can stay.
func (o Output) buildFiles(m *Machine, credentials Credentials) (files map[string][]byte, err error) {
	encoded, err := toml.Marshal(m.values)
	files = map[string][]byte{configFile: append([]byte(configHeader), encoded...)}
	if err == nil {
		files[authorityFile], err = os.ReadFile(credentials.AuthorityFile)
	}
	if err == nil && m.NeedsTokenKey() {
		files[tokenKeyFile], err = os.ReadFile(credentials.TokenKeyFile)
	}
	if err == nil && o.needsCertificate(m) {
		files[certificateFile], files[keyFile], err = credentials.Authority.IssueCertificate(m.Site, m.Name, m.Hosts)
	}
	return files, err
}

// needsCertificate is also true if an interrupted run has replaced only the key.
func (o Output) needsCertificate(m *Machine) bool {
	pair, err := pemfile.LoadKeyPair(o.getPath(m, certificateFile), o.getPath(m, keyFile))
	return o.RenewsAll || err != nil || time.Until(pair.Leaf.NotAfter) < renewalPeriod || !pki.HasHosts(pair.Leaf, m.Hosts)
}

// replaceFile never leaves a part of the content, which a node that runs from the directory would read.
func replaceFile(path string, content []byte) error {
	mode := fs.FileMode(0o644)
	if filepath.Base(path) == keyFile {
		mode = 0o600
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
