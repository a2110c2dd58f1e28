package transport_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestRemovingAnAuthorityEndsOnlyItsConnections(t *testing.T) {
	keptDirectory, removedDirectory := createAuthority(t), createAuthority(t)
	a, kept, removed := startEndpoint(t, keptDirectory, "a"), startEndpoint(t, keptDirectory, "b"), startEndpoint(t, removedDirectory, "c")
	keptFile, removedFile := filepath.Join(keptDirectory, "ca.crt"), filepath.Join(removedDirectory, "ca.crt")
	keptAuthority, err := os.ReadFile(keptFile)
	require.NoError(t, err)
	removedAuthority, err := os.ReadFile(removedFile)
	require.NoError(t, err)
	for file, e := range map[string]*endpoint{keptFile: a, removedFile: removed} {
		require.NoError(t, os.WriteFile(file, []byte(string(keptAuthority)+string(removedAuthority)), 0o600))
		require.NoError(t, e.credentials.Reload())
	}
	connectEndpoints(removed, a)
	connectEndpoints(kept, a)
	a.VerifyPeers()

	require.NoError(t, os.WriteFile(keptFile, keptAuthority, 0o600))
	require.NoError(t, a.credentials.Reload())
	a.VerifyPeers()
	require.ErrorContains(t, a.waitForClose(), "unknown authority")
	require.Error(t, removed.waitForClose())
	kept.Send(kept.lastID, &wire.Frame{Ping: true})
	a.runEvent()
	require.True(t, a.frame.GetPing())
}

func TestIdleSocketsDoNotKeepAPeerOut(t *testing.T) {
	a, b := startPair(t)
	// The endpoint allows 2,048 handshakes, and accepts connections in the order of their arrival.
	for range 2100 {
		socket, err := net.Dial("tcp", b.address)
		require.NoError(t, err)
		defer socket.Close()
	}
	a.Dial(b.address)
	a.runEvent()
	require.NoError(t, a.cause)
	require.Equal(t, "b", a.handshake.Node)
}
