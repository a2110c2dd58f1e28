package node

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// portReleaseTimeout covers a killed predecessor, whose sockets stay open until the kernel has torn it down.
	portReleaseTimeout = 3 * time.Second
	portPollInterval   = 20 * time.Millisecond
)

func listenWhenFree(ctx context.Context, config net.ListenConfig, address string) (net.Listener, error) {
	for deadline := time.Now().Add(portReleaseTimeout); ; time.Sleep(portPollInterval) {
		if listener, err := config.Listen(ctx, "tcp", address); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
	}
}
