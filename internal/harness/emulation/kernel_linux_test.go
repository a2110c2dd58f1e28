package emulation

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/harness/emulation/kernel"
)

// BenchmarkKernelTCP prints the references of the transfers, beside the results of the model.
func BenchmarkKernelTCP(b *testing.B) {
	var wait sync.WaitGroup
	for index, transfer := range transfers {
		network, err := kernel.Start(kernel.Config{
			SiteCount: 2, Loss: transfer.Loss, GetRTT: func(_, _ int) time.Duration { return transfer.rtt },
		})
		require.NoError(b, err)
		b.Cleanup(network.Close)
		wait.Go(func() {
			// Simultaneous bursts would wait for the CPU of the relay.
			time.Sleep(time.Duration(index) * 300 * time.Millisecond)
			var connections sync.WaitGroup
			results := make([][]time.Duration, transfer.connectionCount)
			for index := range results {
				connections.Go(func() { results[index] = transfer.measureKernel(b, network)[transfer.warmupCount:] })
				time.Sleep(700 * time.Millisecond)
			}
			connections.Wait()
			durations := slices.Concat(results...)
			fmt.Printf("%-46s kernel %6d ms, model %6d ms\n", transfer.name, transfer.selectPercentile(durations).Milliseconds(), transfer.runModel().Milliseconds())
		})
	}
	wait.Wait()
}

func (c transferCase) measureKernel(b *testing.B, network *kernel.Network) (durations []time.Duration) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(b, unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(c.CongestionControl)))
		})
	}}
	config.SetMultipathTCP(false)
	var listener net.Listener
	var client net.Conn
	assert.NoError(b, network.Run(0, func() (err error) {
		listener, err = config.Listen(b.Context(), "tcp", netip.AddrPortFrom(kernel.GetAddress(0), 0).String())
		return err
	}))
	defer listener.Close()
	assert.NoError(b, network.Run(1, func() (err error) {
		client, err = new(net.Dialer).DialContext(b.Context(), "tcp", listener.Addr().String())
		return err
	}))
	defer client.Close()
	server, err := listener.Accept()
	assert.NoError(b, err)
	response := make([]byte, c.sizeBytes)
	go func(response []byte) {
		defer server.Close()
		for _, err := server.Read(response[:1]); err == nil; _, err = server.Read(response[:1]) {
			_, _ = server.Write(response)
		}
	}(slices.Clone(response))
	for range c.warmupCount + c.requestCount {
		time.Sleep(c.idleDuration)
		startedAt := time.Now()
		_, _ = client.Write(response[:1])
		_, err := io.ReadFull(client, response)
		assert.NoError(b, err)
		durations = append(durations, time.Since(startedAt))
	}
	return durations
}
