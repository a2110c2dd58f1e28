package socket

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
)

// minConnections are accepted even above the memory budget, so that clients learn why they are refused.
const minConnections = 1024

// ListenerConfig describes which connections a listener accepts.
type ListenerConfig struct {
	MaxConnections int
	// Gate schedules new connections in the class Read. It is nil for a port that must answer under overload.
	Gate *capacity.Gate
	// OnRefusal runs when a new connection is closed, because MaxConnections are open or the memory budget
	// is exceeded. Leaving it in the accept queue would delay its failover.
	OnRefusal func()
}

// NewListener applies WrapStream to the connections of a TCP listener.
func NewListener(tcp net.Listener, config ListenerConfig) net.Listener {
	return &listener{Listener: nonblocking.Listener{Listener: tcp}, config: config}
}

// listener requires that one goroutine at a time calls Accept.
type listener struct {
	net.Listener
	config        ListenerConfig
	openCount     atomic.Int64
	acceptedCount int
}

func (l *listener) Accept() (net.Conn, error) {
	for gate := l.config.Gate; ; {
		if l.acceptedCount++; gate != nil {
			time.Sleep(gate.GetAcceptPause(l.acceptedCount))
		}
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if !l.hasRoom() {
			conn.Close()
			l.config.OnRefusal()
			continue
		}
		l.openCount.Add(1)
		return &backlogConn{Stream: conn.(Stream), handshakeGate: gate, onClose: sync.OnceFunc(func() { l.openCount.Add(-1) })}, nil
	}
}

func (l *listener) hasRoom() bool {
	openCount, gate := int(l.openCount.Load()), l.config.Gate
	return openCount < l.config.MaxConnections && (gate == nil || openCount < minConnections || gate.GetFreeBytes(admission.Control) > 0)
}
