package emulation

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// packetBytes is the payload of a TCP packet with an MTU of 1,500 bytes.
const packetBytes = 1448

// TCP is the behaviour of the connections over a path.
type TCP struct {
	// Loss is the fraction of packets that are lost.
	Loss              float64           `json:"loss,omitempty"`
	CongestionControl CongestionControl `json:"congestion_control,omitempty"`
}

// tcpSender computes when Linux would transmit the bytes that are written to one direction of a
// connection. It needs no timer: the ack of a packet, or the news of its loss, is due one RTT after it.
type tcpSender struct {
	loss         float64
	drawFraction func() float64
	window       congestionWindow
	// inFlight is in the order of transmission. It is empty without a window.
	inFlight []sentPacket
	// nextSendAt is when pacing allows the next packet.
	nextSendAt time.Duration
	// lastAckAt is the time of the last ack, or of the first packet after it that found nothing in flight.
	lastAckAt  time.Duration
	lastSentAt time.Duration

	// Only these fields are safe for concurrent use.
	isBBRRequested atomic.Bool
	lostCount      atomic.Int64
}

type sentPacket struct {
	sentAt time.Duration
	// flightSize counts this packet and those that were in flight before it.
	flightSize int
	// countedFrom is the start of the period in which those packets are acknowledged.
	countedFrom time.Duration
	isLost      bool
}

func (s *tcpSender) configure(behaviour TCP) {
	s.loss, s.drawFraction, s.window = behaviour.Loss, rand.Float64, behaviour.CongestionControl.newWindow()
}

// transmission says when the packets of one write leave.
type transmission struct {
	firstSentAt time.Duration
	// completedAt is when the last packet leaves that completes the write, apart from a lost tail.
	completedAt time.Duration
	// tailResentAt is 0 unless the last packet is lost. Only a timeout reveals that, or else the next write.
	tailResentAt time.Duration
}

func (s *tcpSender) sendBytes(writtenAt, rtt time.Duration, byteCount int) (result transmission) {
	if cubic, isCubic := s.window.(*cubicWindow); isCubic && s.isBBRRequested.Load() {
		s.window = &bbrWindow{size: cubic.getSize(), packetsPerRTT: cubic.size, restartsAfterIdle: true}
	}
	for index := range max(1, (byteCount+packetBytes-1)/packetBytes) {
		isLost := s.drawLoss()
		sentAt := s.schedulePacket(writtenAt, rtt, isLost)
		if index == 0 {
			result.firstSentAt = sentAt
		}
		result.completedAt = max(result.completedAt, sentAt)
		if result.tailResentAt != 0 {
			resentAt := min(result.tailResentAt, sentAt+rtt)
			for s.drawLoss() {
				resentAt += getRetransmissionTimeout(rtt)
			}
			result.completedAt, result.tailResentAt = max(result.completedAt, resentAt), 0
		}
		if isLost {
			s.lostCount.Add(1)
			result.tailResentAt = sentAt + s.getTailTimeout(sentAt, rtt)
		}
		s.lastSentAt = sentAt
	}
	return result
}

func (s *tcpSender) drawLoss() bool { return s.loss > 0 && s.drawFraction() < s.loss }

func getRetransmissionTimeout(rtt time.Duration) time.Duration { return rtt + minRetransmissionTimeout }

// getTailTimeout allows for the tail loss probe, which Linux sends early only if several packets are in flight.
func (s *tcpSender) getTailTimeout(sentAt, rtt time.Duration) time.Duration {
	if sentAt-s.lastSentAt < rtt {
		return min(2*rtt, getRetransmissionTimeout(rtt))
	}
	return getRetransmissionTimeout(rtt)
}

// schedulePacket returns when the window and its pacing let the next packet leave.
func (s *tcpSender) schedulePacket(writtenAt, rtt time.Duration, isLost bool) time.Duration {
	if s.window == nil {
		return writtenAt
	}
	sentAt := max(writtenAt, s.nextSendAt)
	for len(s.inFlight) > 0 && (s.inFlight[0].sentAt+rtt <= sentAt || len(s.inFlight) >= s.window.getSize()) {
		sentAt = max(sentAt, s.inFlight[0].sentAt+rtt)
		s.window.handleOutcome(s.inFlight[0], rtt)
		s.lastAckAt, s.inFlight = s.inFlight[0].sentAt+rtt, s.inFlight[1:]
	}
	if len(s.inFlight) == 0 {
		s.lastAckAt = sentAt
	}
	s.nextSendAt = sentAt + s.window.handleSend(sentAt-s.lastSentAt, rtt, len(s.inFlight)+1)
	s.inFlight = append(s.inFlight, sentPacket{sentAt, len(s.inFlight) + 1, s.lastAckAt, isLost})
	return sentAt
}
