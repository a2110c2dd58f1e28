package testbed

import (
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// clientMessageCost is what a saturated gateway spends on a message outside the event loop (journal/decisions/gateway-io.md).
const clientMessageCost = 3400 * time.Nanosecond

// inputMessage waits in a socket for its reader.
type inputMessage struct {
	arrivedAt time.Duration
	sizeBytes int
	handle    func()
}

// sendToNode and wakeReaders are capacity.Gate.WaitToRead on simulated time.
func (s *socket) sendToNode(sizeBytes int, handle func()) {
	s.cluster.AfterFunc(s.rtt/2, func() {
		switch s.input = append(s.input, inputMessage{s.cluster.Now(), sizeBytes, handle}); {
		case len(s.input) > 1:
		case len(s.waitingReaders) == 0 && !s.gate.IsShortOfCPU():
			s.readInput()
		default:
			if s.waitingReaders = append(s.waitingReaders, s); len(s.waitingReaders) == 1 {
				s.scheduleReaders()
			}
		}
	})
}

func (s *socket) readInput() {
	input := s.input
	s.input = nil
	for _, message := range input {
		s.goroutine.Run(clientMessageCost+world.GetBytesCost(message.sizeBytes), message.handle)
	}
}

// scheduleReaders lets the goroutines that are runnable go first.
func (g *gateway) scheduleReaders() {
	g.cluster.AfterFunc(0, func() { g.dispatcher.Run(0, g.wakeReaders) })
}

// wakeReaders gives the readers as much time as the other goroutines have had since the last batch.
func (g *gateway) wakeReaders() {
	now := g.cluster.Now()
	sliceEnd := now + min(max(0, now-g.readersEndAt), timeouts.BusyDelay)
	for g.readersEndAt = now; len(g.waitingReaders) > 0 && g.readersEndAt <= sliceEnd; g.waitingReaders = g.waitingReaders[1:] {
		reader := g.waitingReaders[0]
		g.readersEndAt += g.Node.ScaleCost(2*world.WriteCost + time.Duration(len(reader.input))*clientMessageCost)
		reader.readInput()
	}
	if len(g.waitingReaders) == 0 {
		g.gate.SetClientDelay(admission.Edit, 0)
		return
	}
	g.gate.SetClientDelay(admission.Edit, now-g.waitingReaders[0].input[0].arrivedAt)
	g.scheduleReaders()
}
