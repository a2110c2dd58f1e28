package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/pemfile"
)

const defaultAdminURL = "http://127.0.0.1:7402"

// adminFlags are the flags of a command that calls a node's admin port.
type adminFlags struct{ url, token, caFile string }

func addAdminFlags(command *cobra.Command) *adminFlags {
	flags := &adminFlags{}
	command.Flags().StringVar(&flags.url, "admin-url", cmp.Or(os.Getenv("BIVANE_ADMIN_URL"), defaultAdminURL),
		"admin URL of any node (BIVANE_ADMIN_URL)")
	command.Flags().StringVar(&flags.token, "token", "", "token with the admin permission on all documents (BIVANE_TOKEN)")
	command.Flags().StringVar(&flags.caFile, "ca-file", os.Getenv("BIVANE_CA_FILE"),
		"authority to trust for HTTPS, beside the system's (BIVANE_CA_FILE)")
	return flags
}

func (f *adminFlags) newClient() (admin.Client, error) {
	if !strings.HasPrefix(f.url, "http://") && !strings.HasPrefix(f.url, "https://") {
		return admin.Client{}, fmt.Errorf("--admin-url is %q; it must have the form http://host:port or https://host:port", f.url)
	}
	tlsConfig, err := loadClientTLSConfig(f.caFile)
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = tlsConfig
	return admin.Client{
		URL: f.url, Token: cmp.Or(f.token, os.Getenv("BIVANE_TOKEN")), HTTP: &http.Client{Transport: transport}, Cookies: &admin.CookieCache{},
	}, err
}

// loadClientTLSConfig trusts the authorities in caFile beside the system's. It returns nil without caFile.
func loadClientTLSConfig(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	authorities, err := pemfile.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if !roots.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("--ca-file: %s holds no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}
