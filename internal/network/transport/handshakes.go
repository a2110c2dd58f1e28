package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// inboundHandshakes bounds the accepted connections that have not authenticated yet. At the limit it closes one
// of them and not the new one, which would let idle sockets keep every peer out. It is safe for concurrent use.
type inboundHandshakes struct {
	limit int

	mutex sync.Mutex
	// pending is in the order of acceptance.
	pending      []*inboundHandshake
	countsByHost map[string]int
}

type inboundHandshake struct {
	socket         net.Conn
	host           string
	hasClientHello atomic.Bool
}

func (h *inboundHandshakes) addHandshake(socket net.Conn) *inboundHandshake {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	handshake := &inboundHandshake{socket: socket, host: host}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.countsByHost[host]++
	if len(h.pending) >= h.limit {
		evicted := h.selectEvicted()
		h.deleteHandshake(evicted)
		evicted.socket.Close()
	}
	h.pending = append(h.pending, handshake)
	return handshake
}

// selectEvicted returns the oldest handshake of the hosts that have the most, and prefers one without a ClientHello.
func (h *inboundHandshakes) selectEvicted() (evicted *inboundHandshake) {
	maxCount := 0
	for _, candidate := range h.pending {
		count := h.countsByHost[candidate.host]
		if count > maxCount || count == maxCount && evicted.hasClientHello.Load() && !candidate.hasClientHello.Load() {
			evicted, maxCount = candidate, count
		}
	}
	return evicted
}

func (h *inboundHandshakes) removeHandshake(handshake *inboundHandshake) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.deleteHandshake(handshake)
}

func (h *inboundHandshakes) deleteHandshake(handshake *inboundHandshake) {
	index := slices.Index(h.pending, handshake)
	if index < 0 {
		return
	}
	h.pending = slices.Delete(h.pending, index, index+1)
	if h.countsByHost[handshake.host]--; h.countsByHost[handshake.host] == 0 {
		delete(h.countsByHost, handshake.host)
	}
}

// newServer is tls.Server, and notes the arrival of the ClientHello.
func (h *inboundHandshake) newServer(socket net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(socket, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		h.hasClientHello.Store(true)
		return config, nil
	}})
}
