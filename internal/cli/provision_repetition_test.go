package cli

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/security/pki"
)

func TestProvisionRenewsWithAnAuthorityThatIsNotSelfSigned(t *testing.T) {
	enterProvisionDirectory(t)
	loadNewAuthority := func(directory string) tls.Certificate {
		require.NoError(t, pki.CreateAuthority(directory))
		pair, err := tls.LoadX509KeyPair(directory+"/ca.crt", directory+"/ca.key")
		require.NoError(t, err)
		return pair
	}
	root, intermediate := loadNewAuthority("root"), loadNewAuthority("certs").Leaf
	encoded, err := x509.CreateCertificate(rand.Reader, intermediate, root.Leaf, intermediate.PublicKey, root.PrivateKey)
	require.NoError(t, err)
	writeText(t, "certs/ca.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})))
	require.NoError(t, runProvision())
	require.NoError(t, runProvision("--renew"))
}

func TestProvisionWithoutSettingsDropsNoSharedKeyThatHasAColumnOrIsDerived(t *testing.T) {
	for _, setting := range []string{`labels = ["eu"]`, `seeds = ["seeds.example.net:7401"]`} {
		enterProvisionDirectory(t)
		writeText(t, "inventory.csv", "node,site,host,labels\na-1,a,a.example.net,\nb-1,b,b.example.net,us\n")
		writeText(t, "settings.toml", setting)
		require.NoError(t, runProvision("--settings", "settings.toml"))
		require.ErrorContains(t, runProvision(), "pass --settings")

		writeText(t, "settings.toml", "")
		require.NoError(t, runProvision("--settings", "settings.toml"))
		writeText(t, "inventory.csv", "node,site,host,labels\nc-1,c,c.example.net,\na-1,a,a.example.net,\nb-1,b,b.example.net,\n")
		require.NoError(t, runProvision())
	}
}
