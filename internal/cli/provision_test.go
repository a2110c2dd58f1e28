package cli

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/pki"
)

// enterProvisionDirectory makes an operator's directory, with an inventory, the working directory.
func enterProvisionDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("BIVANE_CA_DIR", "")
	writeText(t, "inventory.csv", "node,site,host\na-1,a,a.example.net\nb-1,b,b.example.net\nc-1,c,c.example.net\n")
}

func runProvision(arguments ...string) error {
	command := newProvisionCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append(arguments, "inventory.csv"))
	return command.Execute()
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func writeText(t *testing.T, path, text string) {
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func TestProvisionRefusesARetiredAuthority(t *testing.T) {
	enterProvisionDirectory(t)
	require.NoError(t, runProvision())
	require.NoError(t, pki.CreateAuthority("new"))
	retired, current := readText(t, "certs/ca.crt"), readText(t, "new/ca.crt")
	writeText(t, "certs/ca.crt", retired+current)
	require.NoError(t, runProvision())
	writeText(t, "new/ca.crt", current+retired)
	require.NoError(t, runProvision("--ca-dir", "new", "--renew"))
	writeText(t, "new/ca.crt", current)
	require.NoError(t, runProvision("--ca-dir", "new"))

	require.ErrorContains(t, runProvision(), "retired")
	require.ErrorContains(t, runProvision("--renew"), "retired")
	require.Equal(t, current, readText(t, "nodes/a-1/ca.crt"))
	require.NoError(t, os.Remove("nodes/a-1/ca.crt"))
	require.NoError(t, runProvision("--ca-dir", "new"))
}

func TestProvisionWithoutSettingsDropsNoSharedKey(t *testing.T) {
	for _, setting := range []string{`allowed_origins = ["https://example.net"]`, `data_dir = "/srv/bivane"`} {
		enterProvisionDirectory(t)
		writeText(t, "settings.toml", setting)
		require.NoError(t, runProvision("--settings", "settings.toml"))
		expected := readText(t, "nodes/a-1/node.toml")
		require.ErrorContains(t, runProvision(), "pass --settings")
		require.Equal(t, expected, readText(t, "nodes/a-1/node.toml"))

		writeText(t, "settings.toml", "")
		require.NoError(t, runProvision("--settings", "settings.toml"))
		require.NoError(t, runProvision())
	}
}

func TestProvisionNeedsNoCredentialsOfABucket(t *testing.T) {
	enterProvisionDirectory(t)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "")
	}
	writeText(t, "settings.toml", `labels = ["eu"]
archive_url = "s3://all/prefix?region=eu-west-3"
residency_archive_urls = ["eu=s3://eu/prefix"]`)
	require.NoError(t, runProvision("--settings", "settings.toml"))
	writeText(t, "settings.toml", `archive_url = "s3://all/prefix?use_path_style=yes"`)
	require.ErrorContains(t, runProvision("--settings", "settings.toml"), "use_path_style")
}

func TestCertificatesAndKeysMayStartWithAByteOrderMark(t *testing.T) {
	enterProvisionDirectory(t)
	require.NoError(t, runProvision())
	for _, path := range []string{"certs/ca.crt", "certs/ca.key", "nodes/a-1/node.crt", "nodes/a-1/node.key"} {
		writeText(t, path, "\ufeff"+readText(t, path))
	}
	_, err := pki.LoadCredentials("certs/ca.crt", "nodes/a-1/node.crt", "nodes/a-1/node.key")
	require.NoError(t, err)
	_, err = loadClientTLSConfig("certs/ca.crt")
	require.NoError(t, err)
	expected := readText(t, "nodes/a-1/node.crt")
	require.NoError(t, runProvision())
	require.Equal(t, expected, readText(t, "nodes/a-1/node.crt"))
}

// journal/bugs/provision-trusts-retired-authority.md
func TestProvisionWithoutATokenKeyFlagRestoresNoRetiredKey(t *testing.T) {
	enterProvisionDirectory(t)
	require.NoError(t, runProvision())
	require.NoError(t, auth.GenerateKeyPair("new.key", "new.pub"))
	require.NoError(t, runProvision("--token-public-key", "new.pub"))
	require.Equal(t, readText(t, "new.pub"), readText(t, "nodes/a-1/token.pub"))
	_ = runProvision() // A refusal would fix the bug too.
	var symptom error
	if readText(t, "nodes/a-1/token.pub") == readText(t, "token.pub") {
		symptom = errors.New("the node has the retired token key again")
	}
	knownbug.ExpectFailure(t, symptom)
}
