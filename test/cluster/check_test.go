package cluster_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckNamesWhatWouldStopOrMisleadANode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	inventory, err := filepath.Abs("../../deploy/inventory.csv")
	require.NoError(t, err)
	requireSuccess(t, directory, "provision", inventory)
	requireSuccess(t, directory, "cert", "ca", "--dir=other")
	directory = filepath.Join(directory, "nodes", "paris-1")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "empty"), nil, 0o600))
	buildCommand := func(flags string) []string {
		return append([]string{"node", "--config=node.toml", "--data-dir=data", "--check"}, strings.Split(flags, "|")...)
	}
	for flags, expected := range map[string]string{
		"--key-file=../paris-2/node.key":     "private key does not match",
		"--tls-key-file=../paris-2/node.key": "tls_cert_file, tls_key_file: ",
		"--cert-file=empty":                  "load certificate empty",
		"--ca-file=../../other/ca.crt":       "unknown authority",
		"--token-key-files=../../token.key":  "holds a private key",
		"--token-key-files=missing":          "token_key_files: open missing",
		"--peer-listen=:7400":                "the same port",
		"--labels=EU":                        `"EU" is invalid`,
		"--archive-url=ftp://bucket":         "archive_url: ",
		"--archive-url=file:///archive|--residency-archive-urls=eu=file:///archive/": "is archive_url",
	} {
		requireRefusal(t, expected, directory, buildCommand(flags)...)
	}
	requireRefusal(t, "is not a directory", directory, "node", "--config=node.toml", "--data-dir=empty", "--check")
	for flags, expected := range map[string]string{
		"--failure-domain=rhine ":                            `another failure domain than "rhine"`,
		"--client-advertise=http://paris-1.example.net:7400": "serves only HTTPS",
		"--client-advertise=https://other.example.net":       "would refuse tls_cert_file",
	} {
		require.Regexp(t, "(?s)Warning: .*"+expected, requireSuccess(t, directory, buildCommand(flags)...))
	}
	require.NoDirExists(t, filepath.Join(directory, "data"))
}
