package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/bivane/fabric/internal/gateway/socket"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	maxHeaderBytes    = 64 << 10

	refusalWarningInterval = 10 * time.Second
)

// httpServer is the client port or the admin port.
type httpServer struct {
	http.Server
	listener net.Listener
}

// listenHTTP binds address, which is the value of the configuration key. It sets limits.OnRefusal.
func (n *node) listenHTTP(key, address string, hasTLS bool, limits socket.ListenerConfig) (*httpServer, error) {
	listener, err := listenWhenFree(context.Background(), net.ListenConfig{}, address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	warnings := rate.Sometimes{Interval: refusalWarningInterval}
	limits.OnRefusal = func() {
		n.metrics.refusedConnections.Inc()
		warnings.Do(func() {
			n.logger.Warn("refused a connection above the limit that RLIMIT_NOFILE allows, or above memory_mb", "port", key, "limit", limits.MaxConnections)
		})
	}
	listener = socket.NewListener(listener, limits)
	if hasTLS {
		listener = socket.NewTLSListener(listener, socket.TLSConfig{HandshakeTimeout: readHeaderTimeout, Logger: n.logger, Config: &tls.Config{
			NextProtos:     []string{"http/1.1"},
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.secrets.httpsCertificate.Load(), nil },
		}})
	}
	return &httpServer{listener: listener, Server: http.Server{
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn), ConnContext: socket.AttachConn, ConnState: socket.RecordConnState,
	}}, nil
}

func (s *httpServer) startServing(handler http.Handler, onFailure func(error)) {
	s.Handler = handler
	go func() {
		if err := s.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			onFailure(fmt.Errorf("serve %s: %w", s.listener.Addr(), err))
		}
	}()
}
