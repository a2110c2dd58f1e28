package transport_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

const maxConnections = 1 << 16

func TestLeastRecentlyUsedConnectionIsClosedAtTheLimit(t *testing.T) {
	for name, exceedLimit := range map[string]func(a, b *endpoint){
		"outbound":    func(a, b *endpoint) { a.Dial(b.address) },
		"inbound":     func(a, b *endpoint) { b.Dial(a.address) },
		"lower limit": func(a, _ *endpoint) { a.AdjustConnectionLimit(-1) },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t)
			a.AdjustConnectionLimit(2 - maxConnections)
			unauthenticated, err := net.Dial("tcp", a.address)
			require.NoError(t, err)
			defer unauthenticated.Close()
			connectEndpoints(b, a)
			usedID := a.lastID
			connectEndpoints(a, b)
			idleID := a.lastID
			a.Send(usedID, &wire.Frame{Ping: true})
			b.runEvent()

			exceedLimit(a, b)
			require.ErrorContains(t, a.waitForClose(), "limit on open files")
			require.Equal(t, idleID, a.closedID)
		})
	}
}

func TestEvictionKeepsAConnectionThatAwaitsAReply(t *testing.T) {
	directory := createAuthority(t)
	limited, owner, reader := startEndpoint(t, directory, "a"), startEndpoint(t, directory, "b"), startEndpoint(t, directory, "c")
	limited.AdjustConnectionLimit(2 - maxConnections)
	connectEndpoints(limited, owner)
	requestID := limited.lastID
	limited.Send(requestID, &wire.Frame{Ping: true})
	owner.runEvent()

	reader.Dial(limited.address)
	reader.Dial(limited.address)
	require.ErrorContains(t, limited.waitForClose(), "limit on open files")
	require.NotEqual(t, requestID, limited.closedID)
}
