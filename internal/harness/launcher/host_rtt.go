package launcher

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/node/config"
)

const (
	hostRTTSampleCount = 20
	// More concurrent probes queue behind each other. An RTT that is too high shortens the emulated paths below their distance.
	maxConcurrentProbes = 2
)

// MeasureHostRTT returns the least TCP connect time from hosts[hostIndex] to the other hosts, which
// must call it with the same port. It accepts their connections until ctx ends.
func MeasureHostRTT(ctx context.Context, hosts []string, hostIndex, port int) (time.Duration, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(getListenHost(hosts[hostIndex]), strconv.Itoa(port)))
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()

	var mutex sync.Mutex
	var samples []time.Duration
	others := slices.Concat(hosts[hostIndex+1:], hosts[:hostIndex])
	err = forEach(ctx, others, maxConcurrentProbes, func(host string, ctx context.Context) error {
		hostSamples, err := sampleConnectTimes(ctx, net.JoinHostPort(host, strconv.Itoa(port)))
		mutex.Lock()
		defer mutex.Unlock()
		samples = append(samples, hostSamples...)
		return err
	})
	if err != nil || len(samples) == 0 {
		return 0, err
	}
	return slices.Min(samples), nil
}

func sampleConnectTimes(ctx context.Context, address string) (samples []time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for len(samples) < hostRTTSampleCount {
		startedAt := time.Now()
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		switch {
		case err == nil:
			// Later samples leave out the name lookup.
			samples, address = append(samples, time.Since(startedAt)), connection.RemoteAddr().String()
			connection.Close()
		case ctx.Err() != nil:
			return nil, fmt.Errorf("measure the RTT to %s: %w", address, err)
		default:
			time.Sleep(maxPollInterval)
		}
	}
	return samples, nil
}

// getListenHost returns every interface for a host that other machines dial, because its name may
// resolve differently on the host itself.
func getListenHost(host string) string {
	if config.IsLoopback(host) {
		return host
	}
	return ""
}
