package emulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// transferCase is a series of one-byte requests, each of which gets a response of sizeBytes.
type transferCase struct {
	name string
	TCP
	rtt, idleDuration                          time.Duration
	sizeBytes, percentile                      int
	connectionCount, warmupCount, requestCount int
	// kernelMilliseconds is the result of BenchmarkKernelTCP.
	kernelMilliseconds int
}

func newDistantTransfer(name string, behaviour TCP, sizeBytes int, isFirst bool, kernelMilliseconds int) transferCase {
	c := transferCase{name, behaviour, 165 * time.Millisecond, 4 * time.Second, sizeBytes, 50, 15, 2, 3, kernelMilliseconds}
	if isFirst {
		c.warmupCount, c.requestCount = 0, 1
	}
	return c
}

var transfers = []transferCase{
	newDistantTransfer("CUBIC, 50 KB after idle", TCP{0, Cubic}, 50e3, false, 499),
	newDistantTransfer("CUBIC, 300 KB after idle", TCP{0, Cubic}, 300e3, false, 835),
	newDistantTransfer("CUBIC, 2 MB after idle", TCP{0, Cubic}, 2e6, false, 1336),
	newDistantTransfer("CUBIC, 300 KB with 1% loss", TCP{0.01, Cubic}, 300e3, false, 2170),
	newDistantTransfer("BBR, the first 50 KB", TCP{0, BBR}, 50e3, true, 515),
	newDistantTransfer("BBR, the first 300 KB", TCP{0, BBR}, 300e3, true, 946),
	newDistantTransfer("BBR, the first 2 MB", TCP{0, BBR}, 2e6, true, 1412),
	newDistantTransfer("BBR, 50 KB after idle", TCP{0, BBR}, 50e3, false, 250),
	newDistantTransfer("BBR, 300 KB after idle", TCP{0, BBR}, 300e3, false, 257),
	newDistantTransfer("BBR, 2 MB after idle", TCP{0, BBR}, 2e6, false, 258),
	newDistantTransfer("BBR, 300 KB with 1% loss", TCP{0.01, BBR}, 300e3, false, 375),
	newDistantTransfer("BBR, 2 MB with 1% loss", TCP{0.01, BBR}, 2e6, false, 438),
	{"BBR, p99 of 100 bytes at 8 ms with 1% loss", TCP{0.01, BBR}, 8 * time.Millisecond, time.Millisecond, 100, 99, 1, 0, 4000, 224},
}

func (c transferCase) selectPercentile(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)*c.percentile/100]
}

func (c transferCase) runModel() time.Duration {
	var durations []time.Duration
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 * c.connectionCount {
		client, server, now := &tcpSender{}, &tcpSender{}, time.Duration(0)
		client.configure(c.TCP)
		server.configure(c.TCP)
		client.drawFraction, server.drawFraction = random.Float64, random.Float64
		sendMessage := func(sender *tcpSender, sizeBytes int) {
			sent := sender.sendBytes(now, c.rtt, sizeBytes)
			now = max(sent.completedAt, sent.tailResentAt) + c.rtt/2
		}
		for index := range c.warmupCount + c.requestCount {
			now += c.idleDuration
			startedAt := now
			sendMessage(client, 1)
			sendMessage(server, c.sizeBytes)
			if index >= c.warmupCount {
				durations = append(durations, now-startedAt)
			}
		}
	}
	return c.selectPercentile(durations)
}

func TestModelIsCloseToKernelTCP(t *testing.T) {
	for _, transfer := range transfers {
		assert.InEpsilon(t, transfer.kernelMilliseconds, transfer.runModel().Milliseconds(), 0.25, transfer.name)
	}
}

func TestNextWriteRevealsALostPacketBeforeItsTimeout(t *testing.T) {
	const rtt = 10 * time.Millisecond
	queue := delayQueue{route: Path{RTT: rtt}}
	queue.sender.configure(TCP{Loss: 1})
	queue.pushSegment([]byte("lost"), nil, time.Second)
	assert.Equal(t, time.Second+215*time.Millisecond, queue.segments[0].dueAt)

	queue.sender.loss = 0
	queue.pushSegment([]byte("next"), nil, time.Second+20*time.Millisecond)
	assert.Equal(t, time.Second+35*time.Millisecond, queue.segments[0].dueAt)
}
