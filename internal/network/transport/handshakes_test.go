package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
)

type acceptedSocket struct {
	net.Conn
	ip       net.IP
	isClosed bool
}

func (s *acceptedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.ip} }

func (s *acceptedSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestFloodEvictsOnlyItsOwnHandshakes(t *testing.T) {
	peerIP := net.IPv4(127, 0, 0, 1)
	for name, flood := range map[string]struct {
		ip             net.IP
		hasClientHello bool
	}{"idle sockets at the peer's address": {peerIP, false}, "handshakes from another address": {net.IPv4(127, 0, 0, 2), true}} {
		handshakes := inboundHandshakes{limit: 8, countsByHost: map[string]int{}}
		peer := &acceptedSocket{ip: peerIP}
		handshakes.addHandshake(peer).hasClientHello.Store(true)
		for range 100 {
			handshakes.addHandshake(&acceptedSocket{ip: flood.ip}).hasClientHello.Store(flood.hasClientHello)
		}
		require.False(t, peer.isClosed, name)
		require.Len(t, handshakes.pending, handshakes.limit, name)
	}
}

// journal/bugs/handshake-slots.md
func TestFloodFromAPeersAddressDoesNotEvictItsHandshake(t *testing.T) {
	handshakes := inboundHandshakes{limit: 8, countsByHost: map[string]int{}}
	peer := &acceptedSocket{ip: net.IPv4(127, 0, 0, 1)}
	handshakes.addHandshake(peer).hasClientHello.Store(true)
	for range handshakes.limit {
		require.False(t, peer.isClosed)
		handshakes.addHandshake(&acceptedSocket{ip: peer.ip}).hasClientHello.Store(true)
	}
	var symptom error
	if peer.isClosed {
		symptom = errors.New("the flood has closed the peer's handshake")
	}
	knownbug.ExpectFailure(t, symptom)
}
