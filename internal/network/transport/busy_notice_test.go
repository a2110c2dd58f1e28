package transport

import (
	"crypto/tls"
	"io"
	"math"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/security/pki"
)

func TestEveryNoticeFillsOneRecordOfTheSameSize(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, directory, "site", "a", nil))
	credentials, err := pki.LoadCredentials(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "a.crt"), filepath.Join(directory, "a.key"))
	require.NoError(t, err)
	near, far := net.Pipe()
	defer near.Close()
	sender := tls.Client(near, credentials.PeerConfig())
	go func() { _ = sender.Handshake() }()
	require.NoError(t, tls.Server(far, credentials.PeerConfig()).Handshake())
	for _, milliseconds := range []uint32{0, 1, 200, math.MaxUint32} {
		padded := padNotice(&wire.Frame{BusyDelayMs: milliseconds, BusyNotice: &wire.BusyNotice{StallMs: milliseconds}})
		go func() { _, _ = sender.Write(make([]byte, headerBytes+padded.SizeVT())) }()
		byteCount, err := io.ReadAtLeast(far, make([]byte, 1<<10), 1)
		require.NoError(t, err)
		require.Equal(t, noticeRecordBytes, byteCount)
	}
}
