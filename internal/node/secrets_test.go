package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/security/pki"
)

func TestChangeOfAKeyFileIsDetectedWithoutANewModificationTime(t *testing.T) {
	restoreTime := func(path string) error { return os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)) }
	for name, changeFile := range map[string]func(t *testing.T, path, nextPath string){
		"chmod": func(t *testing.T, path, _ string) { require.NoError(t, os.Chmod(path, 0o400)) },
		"rename": func(t *testing.T, path, nextPath string) {
			require.NoError(t, restoreTime(nextPath))
			require.NoError(t, os.Rename(nextPath, path))
		},
		"overwrite": func(t *testing.T, path, nextPath string) {
			content, err := os.ReadFile(nextPath)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, content, 0o600))
			require.NoError(t, restoreTime(path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, path := t.TempDir(), authtest.NewIssuer(t).PublicKeyFile
			require.NoError(t, pki.CreateAuthority(directory))
			require.NoError(t, pki.IssueNodeCertificate(directory, directory, "paris", "paris-1", nil))
			require.NoError(t, restoreTime(path))
			loaded, err := loadSecrets(&config.Config{
				CAFile: filepath.Join(directory, "ca.crt"), CertFile: filepath.Join(directory, "paris-1.crt"),
				KeyFile: filepath.Join(directory, "paris-1.key"), TokenKeyFiles: []string{path},
			})
			require.NoError(t, err)
			time.Sleep(50 * time.Millisecond) // File times have the resolution of the kernel's tick.
			require.False(t, loaded.haveFilesChanged())

			changeFile(t, path, authtest.NewIssuer(t).PublicKeyFile)
			require.True(t, loaded.haveFilesChanged())
			require.NoError(t, loaded.reloadFiles())
			require.False(t, loaded.haveFilesChanged())

			require.NoError(t, os.Remove(path))
			require.NoError(t, os.Mkdir(path, 0o700))
			require.Error(t, loaded.reloadFiles())
			require.True(t, loaded.haveFilesChanged(), "a failed read is repeated")
		})
	}
}
