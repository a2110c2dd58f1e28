package emulation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFaultsFileWithAnUnknownNameIsRefused(t *testing.T) {
	config := Config{FaultsFile: filepath.Join(t.TempDir(), "faults.json"), Sites: []Site{{Name: "paris", Nodes: []Node{{Name: "paris-1"}}}}}
	for expected, content := range map[string]string{
		`unknown field "isolated"`:    `[{"nodes": ["paris-1"], "isolated": true}]`,
		`unknown nodes ["paris"]`:     `[{"nodes": ["paris"], "isolate": true}]`,
		`unknown peer_sites ["rome"]`: `[{"nodes": ["paris-1"], "peer_sites": ["rome"], "isolate": true}]`,
	} {
		require.NoError(t, os.WriteFile(config.FaultsFile, []byte(content), 0o600))
		_, err := New(config, "paris-1")
		require.ErrorContains(t, err, expected)
	}
}
