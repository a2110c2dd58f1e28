package link

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// CallBulk is superseded by SendQueue.Call.
func (p *Peer) CallBulk(request *wire.Message, timeout time.Duration, done func(reply *wire.Message, err error)) *Call {
	return p.Call(request, timeout, done)
}

// IsSaturated is superseded by SendQueue.IsFull.
func (p *Peer) IsSaturated(sizeBytes int) bool {
	q := p.GetQueue(admission.Read)
	return q.IsFull(sizeBytes) && (q.EstimateWait() > timeouts.Request-time.Second || q.queuedBytes > host.MaxQueuedBytes)
}

// AwaitCapacity is superseded by SendQueue.AwaitCapacity.
func (p *Peer) AwaitCapacity(sizeBytes int, resume func()) {
	p.GetQueue(admission.Read).AwaitCapacity(sizeBytes, resume)
}

// IsCongested is superseded by ShouldDeferDials.
func (m *Manager) IsCongested() bool { return m.ShouldDeferDials() }

// QueueingDelay is superseded by GetDelay.
func (m *Manager) QueueingDelay() time.Duration { return m.tracker.GetNetworkDelay() }
