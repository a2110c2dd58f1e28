package routing

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/timing"
)

// addTiming adds the router's stages to response. responder is nil if no node has answered.
func (p *pendingRequest) addTiming(env *host.Environment, response *wire.Response, responder *link.Peer) {
	duration := env.Clock.Now() - p.submittedAt
	if !timing.IsNeeded(response, duration) {
		return
	}
	stages, lastStage := timing.Extend(response), timing.Network
	if responder == nil {
		responder, lastStage = p.awaited, timing.Unanswered
	}
	if responder == nil {
		stages.AddRemainder(timing.Routing, duration)
		return
	}
	stages.PrependNode(responder.Node().Name)
	stages.AddDuration(timing.Routing, p.sentAt-p.submittedAt)
	stages.AddRemainder(lastStage, duration)
}

// addTiming adds the stages at this node to response.
func (a *arrival) addTiming(response *wire.Response) {
	env := a.router.env
	duration := env.Clock.Now() - a.arrivedAt
	if !timing.IsNeeded(response, duration) {
		return
	}
	stages, queueWait := timing.Extend(response), a.dequeuedAt-a.arrivedAt-a.shareWait
	stages.AddDuration(timing.ShareQueue, a.shareWait)
	switch {
	case a.request.FromGateway:
		stages.AddDuration(timing.EntryQueue, queueWait)
		stages.AddRemainder(timing.Transfer, duration)
	case a.service.HasStarted():
		stages.AddDuration(timing.OwnerQueue, queueWait)
		stages.AddService(env, a.service, a.dequeuedAt)
	case a.forwardTarget != nil:
		stages.PrependNode(a.forwardTarget.Node().Name)
		stages.AddDuration(timing.Routing, a.forwardedAt-a.arrivedAt-a.shareWait)
		stages.AddRemainder(timing.Network, duration)
	default:
		stages.AddDuration(timing.OwnerQueue, queueWait)
		stages.AddRemainder(timing.Election, duration)
	}
	stages.PrependNode(env.Self.Name)
}
