package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/security/auth"
)

func TestRepeatedAppendOfLinesComparesOnlyItsSubjectsEdits(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3), Placement: "static", RequiresTokens: true})
	appendLines := func(subject, line string, lineCount int) error {
		claims := auth.Claims{Document: new("notes"), Permissions: []auth.Permission{auth.Write}}
		claims.Subject, claims.ExpiresAt = subject, jwt.NewNumericDate(time.Now().Add(time.Hour))
		token, err := auth.SignToken(cluster.TokenKey(), &claims)
		require.NoError(t, err)
		file := filepath.Join(t.TempDir(), "lines")
		require.NoError(t, os.WriteFile(file, []byte(strings.Repeat(line+"\n", lineCount)), 0o600))
		_, err = cluster.RunCommand(newContext(t), "doc", "append", "notes", "--lines", "--client-id=x", "--client-seq=1", "--file", file, "--token", token)
		return err
	}
	require.NoError(t, appendLines("", "a", 300))
	require.NoError(t, appendLines("alice", "a", 400), "a subject continues the lines without one")
	require.NoError(t, appendLines("alice", "a", 450))
	require.NoError(t, appendLines("bob", "b", 300))
	require.ErrorContains(t, appendLines("bob", "a", 300), "client_seq_reused", "the lines of others say nothing about bob's")
	require.NoError(t, appendLines("bob", "b", 600))
	expected := strings.Repeat("a\n", 450) + strings.Repeat("b\n", 600)
	require.Equal(t, expected, runCommand(t, cluster, "doc", "read", "notes", "--raw"))
}
