package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/node/config"
)

// Description is what Check has found out about a node.
type Description struct {
	Name, Site string
	// ExpiresAt is when its certificate or an authority above that expires.
	ExpiresAt time.Time
	// Warnings do not keep the node from starting.
	Warnings []string
}

// Check reads the certificates and keys that a start would. It opens no port and no store, so the node may be running.
func Check(ctx context.Context, settings *config.Config) (Description, error) {
	n := &node{config: settings, storeCtx: ctx}
	secrets, err := loadSecrets(settings)
	if err = errors.Join(err, n.openArchive(ctx), checkDataDirectory(settings.DataDirectory)); err != nil {
		return Description{}, err
	}
	description := Description{Name: secrets.credentials.Node(), Site: secrets.credentials.Site(), ExpiresAt: secrets.credentials.ExpiresAt()}
	if domain := settings.FailureDomain; domain != strings.TrimSpace(domain) {
		description.Warnings = append(description.Warnings, fmt.Sprintf("failure_domain is %q, which is another failure domain than %q", domain, strings.TrimSpace(domain)))
	}
	// The node may advertise a proxy, which has another certificate.
	if advertised, _ := url.Parse(settings.ClientAdvertise); settings.HasClientTLS() && advertised != nil {
		leaf := secrets.httpsCertificate.Load().Leaf
		if advertised.Scheme != "https" {
			description.Warnings = append(description.Warnings, fmt.Sprintf("client_advertise is %s, and client_listen serves only HTTPS", advertised))
		} else if err := leaf.VerifyHostname(advertised.Hostname()); err != nil {
			description.Warnings = append(description.Warnings, fmt.Sprintf("clients of %s would refuse tls_cert_file: %v", advertised, err))
		} else if time.Now().After(leaf.NotAfter) {
			description.Warnings = append(description.Warnings, "tls_cert_file expired on "+leaf.NotAfter.Format(time.DateOnly))
		}
	}
	return description, nil
}

// checkDataDirectory accepts one that is missing, because the service manager may create it.
func checkDataDirectory(path string) error {
	information, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("data_dir: %w", err)
	case !information.IsDir():
		return fmt.Errorf("data_dir: %s is not a directory", filepath.Clean(path))
	}
	if err := unix.Access(path, unix.R_OK|unix.W_OK|unix.X_OK); err != nil {
		return fmt.Errorf("data_dir: this user cannot write to %s: %w", path, err)
	}
	return nil
}
