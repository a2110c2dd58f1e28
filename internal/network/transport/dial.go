package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// The time after which a dial also tries the next address of a name. net.Dialer would wait 2 s or more, which is longer
// than a link waits for a dial.
const (
	// peerAttemptDelay is the minimum of RFC 8305.
	peerAttemptDelay = 100 * time.Millisecond
	// seedAttemptDelay exceeds any RTT. Otherwise the nearest node would always win, which may be this one.
	seedAttemptDelay = time.Second
)

// Dial implements host.Network.
func (t *Transport) Dial(address string) host.ConnectionID {
	return t.dialName(address, peerAttemptDelay, func([]string) {})
}

// DialAny implements host.Network.
func (t *Transport) DialAny(address string) host.ConnectionID {
	return t.dialName(address, seedAttemptDelay, func(hosts []string) {
		rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	})
}

func (t *Transport) dialName(address string, attemptDelay time.Duration, orderHosts func([]string)) host.ConnectionID {
	return t.startConnection(func(c *connection) error { return c.dialName(address, attemptDelay, orderHosts, tls.Client) })
}

func (c *connection) dialName(address string, attemptDelay time.Duration, orderHosts func([]string), wrap func(net.Conn, *tls.Config) *tls.Conn) error {
	t := c.transport
	c.awaitedInput.Store(uint32(usageDialling))
	t.admitConnection(c)
	ctx, cancel := context.WithTimeout(c.ctx, timeouts.Handshake)
	defer cancel()
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	hosts, err := t.config.LookupHost(ctx, name)
	if err != nil {
		return err
	}
	orderHosts(hosts)
	raw, err := t.dialHosts(ctx, hosts, port, attemptDelay)
	if err != nil {
		return err
	}
	return c.runHandshake(raw, wrap)
}

// dialHosts returns the first connection that opens. It starts the next attempt after attemptDelay, or when one fails.
func (t *Transport) dialHosts(ctx context.Context, hosts []string, port string, attemptDelay time.Duration) (net.Conn, error) {
	if len(hosts) == 1 {
		return t.config.Dial(ctx, net.JoinHostPort(hosts[0], port))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, failed := make(chan net.Conn), make(chan error, len(hosts))
	var failures []error
	for startedCount := 0; len(failures) < len(hosts); {
		var nextAttempt <-chan time.Time
		if startedCount < len(hosts) {
			go t.attemptDial(ctx, net.JoinHostPort(hosts[startedCount], port), opened, failed)
			startedCount++
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case raw := <-opened:
			return raw, nil
		case err := <-failed:
			failures = append(failures, err)
		case <-nextAttempt:
		}
	}
	return nil, errors.Join(failures...)
}

func (t *Transport) attemptDial(ctx context.Context, address string, opened chan<- net.Conn, failed chan<- error) {
	raw, err := t.config.Dial(ctx, address)
	if err != nil {
		failed <- err
		return
	}
	select {
	case opened <- raw:
	case <-ctx.Done():
		raw.Close()
		failed <- ctx.Err()
	}
}
