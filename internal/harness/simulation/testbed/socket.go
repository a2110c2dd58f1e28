package testbed

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

// maxInlineBytes is the largest output that is written without a loan of CPU time.
const maxInlineBytes = 64 << 10

// socket is both ends of a client's connection to a gateway. It implements service.Service for the client.
type socket struct {
	*gateway
	rtt time.Duration

	// These fields belong to the client. liveness is nil if it sends no pings.
	isClosed bool
	liveness *liveness

	// These fields belong to the node.
	goroutine       *world.Goroutine
	output          []func()
	outputBytes     int
	isWriting       bool
	unansweredCount int
	pongs           capacity.PongPacer
}

func (s *socket) sendToNode(sizeBytes int, handle func()) {
	s.cluster.AfterFunc(s.rtt/2, func() { s.goroutine.Run(world.MessageCost+world.GetBytesCost(sizeBytes), handle) })
}

func (s *socket) sendToClient(sizeBytes int, handle func()) {
	s.output, s.outputBytes = append(s.output, handle), s.outputBytes+sizeBytes
	if !s.isWriting {
		s.isWriting = true
		s.goroutine.Run(0, s.writeOutput)
	}
}

func (s *socket) runWithLoan(cost time.Duration, action func()) {
	s.gate.Lend(admission.Read, s.Node.ScaleCost(cost), func() { s.goroutine.Run(cost, action) })
}

// writeOutput sends all queued messages together. The wake-up of its goroutine stands for the system call.
func (s *socket) writeOutput() {
	messages, sizeBytes := s.output, s.outputBytes
	s.output, s.outputBytes, s.isWriting = nil, 0, len(messages) > 0
	finishWrite := func() {
		s.cluster.AfterFunc(s.rtt/2, func() { s.receiveMessages(messages) })
		s.writeOutput()
	}
	switch {
	case sizeBytes > maxInlineBytes:
		s.runWithLoan(world.GetBytesCost(sizeBytes), finishWrite)
	case len(messages) > 0:
		s.goroutine.Run(world.GetBytesCost(sizeBytes), finishWrite)
	}
}

func (s *socket) receiveMessages(messages []func()) {
	for _, handle := range messages {
		if !s.isClosed {
			s.liveness.noteInput()
			handle()
		}
	}
}

// sendRequest passes handle the function that sends the one answer.
func (s *socket) sendRequest(sizeBytes int, handle func(answer func(sizeBytes int, receive func()))) {
	c, sentAt := s.cluster, s.cluster.Now()
	s.liveness.addAwaited(1)
	s.sendToNode(sizeBytes, func() {
		s.unansweredCount++
		handle(func(sizeBytes int, receive func()) {
			s.unansweredCount--
			s.sendToClient(sizeBytes, func() {
				c.Traffic.MaxAnswerDelay = max(c.Traffic.MaxAnswerDelay, c.Now()-sentAt)
				s.liveness.addAwaited(-1)
				receive()
			})
		})
	})
}

// Submit implements service.Service.
func (s *socket) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	s.sendRequest(request.SizeVT(), func(answer func(int, func())) {
		if refusal := s.admitRequest(); refusal != nil {
			answer(0, func() { done(&wire.Response{Error: refusal}) })
			return
		}
		s.mailbox.Submit(documentID, request, func(response *wire.Response) {
			s.Node.ChargeCPU(world.MessageCost)
			s.releaseRequest()
			answer(response.SizeVT(), func() { done(response) })
		})
	})
}

func (s *socket) sendPing(onPong func()) {
	sendPong := func() {
		if !s.gate.IsHung() {
			s.goroutine.Run(world.WriteCost, func() { s.sendToClient(0, onPong) })
		}
	}
	s.sendToNode(0, func() {
		s.cluster.Traffic.PingCount++
		if delay := s.pongs.ChooseDelay(s.cluster.Now(), s.gate.IsBusy() && s.unansweredCount > 0); delay > 0 {
			s.cluster.AfterFunc(delay, sendPong)
		} else {
			sendPong()
		}
	})
}
