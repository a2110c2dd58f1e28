package node

import (
	"context"
	"errors"
	"time"

	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/placement/repair"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	stopPollInterval = 50 * time.Millisecond
	// forwardingDuration is how long the node still routes and forwards after the handover. In that
	// time the new owners are elected, and routers learn of them and connect to them.
	forwardingDuration = time.Second
	// routeDeliveryDelay lets the last routes cross the site before the connections close.
	routeDeliveryDelay = 100 * time.Millisecond
	// clientDrainTimeout lets every request in progress finish or time out.
	clientDrainTimeout = service.RequestTimeout + time.Second
	// haltTimeout covers the calls that leave the stop token, and one sync.
	haltTimeout = 3 * time.Second
)

// stopBlockers counts the groups that a stop would interrupt.
type stopBlockers struct{ ownedGroups, atRiskGroups, movingGroups int }

// stopGracefully hands over ownership, waits until stopping is safe, sends the clients elsewhere,
// and leaves a stop token.
func (n *node) stopGracefully() {
	n.isStopping.Store(true)
	n.logger.Info("handing over before stopping", "stop_timeout", n.config.StopTimeout.String())
	n.loop.Post(n.fabric.HandOver)
	time.Sleep(forwardingDuration)
	n.waitUntilSafeToStop()
	n.loop.Post(n.fabric.HandOverRoutes)
	time.Sleep(routeDeliveryDelay)

	ctx, cancel := context.WithTimeout(context.Background(), clientDrainTimeout)
	defer cancel()
	if err := errors.Join(n.gateway.Shutdown(ctx), n.clientServer.Shutdown(ctx)); err != nil {
		n.logger.Warn("some client connections did not close in time", "error", err)
	}
	n.saveYjsUpdates()
	n.haltFabric()
	n.loop.Stop()
	n.transport.Shutdown()
	n.store.Drain()
	n.logger.Info("node stopped")
}

func (n *node) haltFabric() {
	ctx, cancel := context.WithTimeout(context.Background(), haltTimeout)
	defer cancel()
	if _, err := eventloop.Call(ctx, n.loop, func(done func(struct{})) { n.fabric.Halt(func() { done(struct{}{}) }) }); err != nil {
		n.logger.Warn("the stop token was not stored in time; the next start may recover as after a crash", "error", err)
	}
}

func (n *node) waitUntilSafeToStop() {
	ctx, cancel := context.WithTimeout(context.Background(), n.config.StopTimeout)
	defer cancel()
	var last stopBlockers
	for {
		blockers, err := eventloop.Call(ctx, n.loop, n.countStopBlockers)
		if err != nil {
			n.logger.Warn("stop_timeout passed before stopping was safe",
				"owned_groups", last.ownedGroups, "at_risk_groups", last.atRiskGroups, "moving_groups", last.movingGroups)
			return
		}
		last = blockers
		if blockers == (stopBlockers{}) {
			return
		}
		time.Sleep(stopPollInterval)
	}
}

// countStopBlockers takes a census, which reads every replica's state, only after the handover.
func (n *node) countStopBlockers(done func(stopBlockers)) {
	countOwnedGroups := func() int { return n.fabric.Engine().Statistics().OwnedGroups }
	if count := countOwnedGroups(); count > 0 {
		done(stopBlockers{ownedGroups: count})
		return
	}
	n.fabric.TakeCensus(func(census repair.Census) {
		done(stopBlockers{countOwnedGroups(), census.AtRiskGroups, census.MovingGroups})
	})
}
