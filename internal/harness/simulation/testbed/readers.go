package testbed

import (
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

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
		s.goroutine.Run(world.MessageCost+world.GetBytesCost(message.sizeBytes), message.handle)
	}
}

// scheduleReaders lets the goroutines that are runnable go first.
func (g *gateway) scheduleReaders() {
	g.cluster.AfterFunc(0, func() { g.dispatcher.Run(0, g.wakeReaders) })
}

func (g *gateway) wakeReaders() {
	count := min(len(g.waitingReaders), capacity.ReaderBatchSize)
	for _, reader := range g.waitingReaders[:count] {
		reader.readInput()
	}
	if g.waitingReaders = g.waitingReaders[count:]; len(g.waitingReaders) == 0 {
		g.gate.SetClientDelay(0)
		return
	}
	g.gate.SetClientDelay(g.cluster.Now() - g.waitingReaders[0].input[0].arrivedAt)
	g.scheduleReaders()
}
