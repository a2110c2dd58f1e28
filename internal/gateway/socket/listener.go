package socket

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
)

// minHTTPConnections are accepted even above the memory budget, so that clients learn why they are refused.
const minHTTPConnections = 1024

// ListenerConfig describes which connections a listener accepts.
type ListenerConfig struct {
	MaxConnections int
	// Gate schedules new connections in the class Read. It is nil for a port that must answer under overload.
	Gate *capacity.Gate
	// OnRefusal runs when a new connection is closed, because MaxConnections are in use or the memory budget
	// is exceeded. Leaving it in the accept queue would delay its failover.
	OnRefusal func()
	// OnCountChange, if set, receives each change in the number of open connections, on any goroutine.
	OnCountChange func(delta int)
}

// NewListener applies WrapStream to the connections of a TCP listener.
func NewListener(tcp net.Listener, config ListenerConfig) net.Listener {
	return &listener{Listener: nonblocking.Listener{Listener: tcp}, config: config}
}

// listener requires that one goroutine at a time calls Accept.
type listener struct {
	net.Listener
	config ListenerConfig
	// httpCount is the part of openCount that has not been upgraded.
	openCount, httpCount atomic.Int64
	acceptedCount        int
	idle                 idleConnections
	// isLastHTTP is set if the first request of the last new connection was not a WebSocket handshake.
	isLastHTTP atomic.Bool
}

func (l *listener) Accept() (net.Conn, error) {
	for gate := l.config.Gate; ; {
		if l.acceptedCount++; gate != nil && l.isLastHTTP.Load() {
			time.Sleep(gate.GetHTTPAcceptPause(l.acceptedCount))
		} else if gate != nil {
			time.Sleep(gate.GetAcceptPause(l.acceptedCount))
		}
		conn, err := l.acceptAwaited()
		if err != nil {
			return nil, err
		}
		if l.isFull() {
			if oldest := l.idle.takeOldest(); oldest != nil {
				oldest.Close()
			}
		}
		if !l.hasRoom() {
			conn.Close()
			l.config.OnRefusal()
			continue
		}
		l.adjustOpenCount(1)
		l.httpCount.Add(1)
		accepted := &backlogConn{Stream: conn.(Stream), handshakeGate: gate, listener: l}
		if gate != nil {
			conn.(*nonblocking.Conn).OnReadable = func() {
				// A request that waits for its turn is not idle, and Close would wait for it.
				wasIdle := l.idle.setIdle(accepted, false)
				if accepted.waitToRead(gate); wasIdle {
					l.idle.setIdle(accepted, true)
				}
			}
		}
		return accepted, nil
	}
}

// acceptAwaited skips the connections whose clients gave up while a busy node left them in the kernel's queue.
func (l *listener) acceptAwaited() (net.Conn, error) {
	for gate := l.config.Gate; ; {
		conn, err := l.Listener.Accept()
		if err != nil || gate == nil || !gate.IsBusy() || !getPeerState(conn.(Stream)).isAbandoned() {
			return conn, err
		}
		conn.Close()
	}
}

func (l *listener) hasRoom() bool {
	gate := l.config.Gate
	hasMemory := gate == nil || l.httpCount.Load() < minHTTPConnections || gate.GetFreeBytes(admission.Control) > 0
	return hasMemory && !l.isFull()
}

func (l *listener) isFull() bool { return l.openCount.Load() >= int64(l.config.MaxConnections) }

// adjustOpenCount calls OnCountChange first, so that the sum of its deltas never exceeds MaxConnections.
func (l *listener) adjustOpenCount(delta int) {
	if l.config.OnCountChange != nil {
		l.config.OnCountChange(delta)
	}
	l.openCount.Add(int64(delta))
}
