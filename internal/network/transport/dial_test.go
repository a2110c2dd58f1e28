package transport_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialReachesAPeerBehindAddressesThatFail(t *testing.T) {
	a, b := startPair(t)
	a.routes = map[string]string{"silent:7401": silentRoute, "refusing:7401": refusingRoute, "b:7401": b.address}
	a.hosts = []string{"silent", "refusing", "silent", "b"}
	id := a.Dial(severalHostsName + ":7401")
	a.runEvent()
	require.Equal(t, id, a.lastID)
	require.Equal(t, "b", a.handshake.Node)

	a.hosts = []string{"refusing", "refusing"}
	a.Dial(severalHostsName + ":7401")
	require.ErrorIs(t, a.waitForClose(), net.ErrClosed)
}

func TestSeedDialsReachEachAddressOfAName(t *testing.T) {
	directory := createAuthority(t)
	a := startEndpoint(t, directory, "a")
	a.hosts, a.routes = []string{"b", "c", "d"}, map[string]string{}
	for _, name := range a.hosts {
		a.routes[name+":7401"] = startEndpoint(t, directory, name).address
	}
	isReached := map[string]bool{}
	// The probability of a miss is below 1e-17.
	for dialCount := 0; dialCount < 100 && len(isReached) < len(a.hosts); dialCount++ {
		id := a.DialAny(severalHostsName + ":7401")
		a.runEvent()
		isReached[a.handshake.Node] = true
		a.Close(id)
	}
	require.Len(t, isReached, len(a.hosts))
}
