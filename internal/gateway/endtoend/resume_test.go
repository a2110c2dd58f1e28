package endtoend

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/security/auth"
)

func TestCheckpointUnderAnAliasResumesAfterACrash(t *testing.T) {
	const editCount = protocol.MaxUnacknowledgedEdits + 1
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3), Placement: "static", RequiresTokens: true})
	// Bob needs an alias, and his second session is that after a crash.
	for _, subject := range []string{"alice", "bob", "bob"} {
		claims := auth.Claims{Document: new("notes"), Permissions: []auth.Permission{auth.Write}}
		claims.Subject, claims.ExpiresAt = subject, jwt.NewNumericDate(time.Now().Add(time.Hour))
		c, err := client.New(client.Config{
			URLs:  []string{cluster.Nodes()[0].ClientURL},
			Token: func(context.Context, string) (string, error) { return auth.SignToken(cluster.TokenKey(), &claims) },
		})
		require.NoError(t, err)
		edits := slices.Repeat([]client.PendingEdit{{Data: []byte(subject), Subject: subject}}, editCount)
		session, err := c.Resume(client.Checkpoint{DocumentID: "notes", ClientID: "device", NextClientSeq: 1, Edits: edits}, client.SessionOptions{})
		require.NoError(t, err)
		require.NoError(t, session.Flush(newContext(t)))
		result, err := c.ReadAll(newContext(t), "notes", 0)
		require.NoError(t, err)
		require.Len(t, result.Edits, map[string]int{"alice": editCount, "bob": 2 * editCount}[subject])
		c.Close()
	}
}
