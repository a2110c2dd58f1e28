package testbed

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

// maxInlineBytes is the largest output that is written without a grant of CPU time.
const maxInlineBytes = 64 << 10

// socket is both ends of a client's connection to a gateway. It implements service.Service for the client.
type socket struct {
	*gateway
	rtt time.Duration

	// These fields belong to the client. liveness is nil if it sends no pings.
	isClosed bool
	liveness *liveness

	// These fields belong to the node.
	goroutine   *world.Goroutine
	input       []inputMessage
	output      []func()
	outputBytes int
	// The first smallCount messages of output have smallBytes, which is at most maxInlineBytes.
	smallCount, smallBytes int
	isWriting              bool
	writtenAt              time.Duration
	unansweredCount        int
	pongs                  capacity.PongPacer
}

// sendToClient writes at once if the event loop sends a small message. Those of one event share the write.
func (s *socket) sendToClient(sizeBytes int, handle func()) {
	if c := s.cluster; s.Node.IsInTurn() && !s.isWriting && sizeBytes <= maxInlineBytes && s.IsOpen() {
		if s.Node.ChargeCPU(world.GetBytesCost(sizeBytes)); s.writtenAt != c.Now() {
			s.Node.ChargeCPU(world.WriteCost)
		}
		s.writtenAt = c.Now()
		c.AfterFunc(s.rtt/2, func() { s.receiveMessages([]func(){handle}) })
		return
	}
	if s.output, s.outputBytes = append(s.output, handle), s.outputBytes+sizeBytes; s.outputBytes <= maxInlineBytes {
		s.smallCount, s.smallBytes = len(s.output), s.outputBytes
	}
	if !s.isWriting {
		s.isWriting = true
		s.goroutine.Run(0, s.writeOutput)
	}
}

func (s *socket) runWithGrant(cost time.Duration, action func()) {
	s.gate.GrantCPU(admission.Read, s.Node.ScaleCost(cost), func() { s.goroutine.Run(cost, action) })
}

// writeOutput sends all queued messages together. Small ones that precede a large page leave first, as their bytes would.
func (s *socket) writeOutput() {
	messages, sizeBytes := s.output, s.outputBytes
	if s.smallCount > 0 {
		messages, sizeBytes = messages[:s.smallCount], s.smallBytes
	}
	s.output, s.outputBytes, s.isWriting = s.output[len(messages):], s.outputBytes-sizeBytes, len(messages) > 0
	s.smallCount, s.smallBytes = 0, 0
	finishWrite := func() {
		s.cluster.AfterFunc(s.rtt/2, func() { s.receiveMessages(messages) })
		s.writeOutput()
	}
	switch {
	case sizeBytes > maxInlineBytes:
		s.runWithGrant(world.GetBytesCost(sizeBytes), finishWrite)
	case len(messages) > 0:
		s.goroutine.Run(world.WriteCost+world.GetBytesCost(sizeBytes), finishWrite)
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

// exchange is a request and its one answer.
type exchange struct {
	*socket
	sentAt    time.Duration
	hasOutput bool
	// inputWait is socket.Conn.GetInputWait.
	inputWait time.Duration
}

func (s *socket) sendRequest(sizeBytes int, handle func(*exchange)) {
	e := &exchange{socket: s, sentAt: s.cluster.Now()}
	s.liveness.addAwaited(1)
	s.sendToNode(sizeBytes, func() {
		s.unansweredCount++
		if wait := s.cluster.Now() - e.sentAt - s.rtt/2; wait >= admission.BusyDelay {
			e.inputWait = wait
		}
		handle(e)
	})
}

// sendOutput sends the answer, or an error that precedes it.
func (e *exchange) sendOutput(sizeBytes int, receive func()) {
	e.sendToClient(sizeBytes, func() {
		if c := e.cluster; !e.hasOutput {
			e.hasOutput, c.Traffic.MaxAnswerDelay = true, max(c.Traffic.MaxAnswerDelay, c.Now()-e.sentAt)
		}
		receive()
	})
}

func (e *exchange) sendAnswer(sizeBytes int, receive func()) {
	e.unansweredCount--
	e.sendOutput(sizeBytes, func() {
		e.liveness.addAwaited(-1)
		receive()
	})
}

// Submit implements service.Service.
func (s *socket) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	s.sendRequest(request.SizeVT(), func(e *exchange) {
		if refusal := s.admitRequest(); refusal != nil {
			e.sendAnswer(0, func() { done(&wire.Response{Error: refusal}) })
			return
		}
		request.SetElapsed(request.GetElapsed() + e.inputWait)
		s.mailbox.Submit(documentID, request, func(response *wire.Response) {
			s.Node.ChargeCPU(world.MessageCost)
			s.releaseRequest()
			e.sendAnswer(response.SizeVT(), func() { done(response) })
		})
	})
}

func (s *socket) sendPing(onPong func()) {
	sendPong := func() {
		if !s.gate.IsHung() {
			s.sendToClient(0, onPong)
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
