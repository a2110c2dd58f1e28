// Package timing explains slow requests.
//
// Each node on a request's path adds its stages to the response as that returns, and the gateway logs the
// sum. A node measures only durations on its own clock. What its callee has not accounted for is the time on the
// network. A node that has held the request for less than MinDuration adds nothing, so a fast request costs a few comparisons.
package timing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// MinDuration is the time at one node from which a response has a wire.Timing.
const MinDuration = 50 * time.Millisecond

// Stage is an index of wire.Timing.StageMs, so the values are part of the node protocol.
type Stage int

const (
	// EntryQueue is the wait at the entry site: in the socket, for admission, for the event loop and behind earlier appends.
	EntryQueue Stage = iota
	// Routing is the time before the last attempt: lookups, a creation, failed attempts and waits at forwarding nodes.
	Routing
	// Network is the time of the last attempt on links, with their dials and send queues.
	Network
	// OwnerQueue is the wait for the owner's event loop.
	OwnerQueue
	// Election is the wait until the replica is loaded and is the owner.
	Election
	// Sync is the wait for the owner's disk.
	Sync
	// Replication is the owner's remaining time, in which it waits for its quorum.
	Replication
	// Transfer is the wait of a confirmed read for its content.
	Transfer
	// Unanswered is the time of a last attempt that got no answer from the last node of the route.
	Unanswered
	// ShareQueue is the wait for the tenant's share, at the entry node and at each node that the last attempt has reached.
	ShareQueue
	stageCount
)

// Stages adds to the wire.Timing of one response.
type Stages struct{ timing *wire.Timing }

// IsNeeded reports whether a node that has held a request for duration adds its stages to response.
func IsNeeded(response *wire.Response, duration time.Duration) bool {
	return duration >= MinDuration || response.Timing != nil
}

// Extend returns the stages of response.
func Extend(response *wire.Response) Stages {
	if response.Timing == nil {
		response.Timing = &wire.Timing{}
	}
	timing := response.Timing
	timing.StageMs = append(timing.StageMs, make([]uint32, max(0, int(stageCount)-len(timing.StageMs)))...)
	return Stages{timing}
}

// AddDuration adds duration to stage.
func (s Stages) AddDuration(stage Stage, duration time.Duration) {
	s.timing.StageMs[stage] += uint32(max(0, duration).Milliseconds())
}

// AddRemainder adds to stage the part of total that no stage has yet.
func (s Stages) AddRemainder(stage Stage, total time.Duration) {
	for _, stageMs := range s.timing.StageMs {
		total -= time.Duration(stageMs) * time.Millisecond
	}
	s.AddDuration(stage, total)
}

// PrependNode makes name the first node of the route.
func (s Stages) PrependNode(name string) {
	if route := s.timing.Route; len(route) == 0 || route[0] != name {
		s.timing.Route = slices.Insert(route, 0, name)
	}
}

// Service is the start of a request's execution at its owner.
type Service struct {
	startedAt time.Duration
	// syncID names the sync of the request's writes. It is 0 before the start.
	syncID uint64
}

// StartService returns the Service that starts now.
func StartService(env *host.Environment) Service {
	return Service{env.Clock.Now(), env.Disk.GetNextSyncID()}
}

// HasStarted reports whether s is a result of StartService.
func (s Service) HasStarted() bool { return s.syncID != 0 }

// AddService adds the stages of a request that has left the owner's queue at dequeuedAt, and that the owner answers now.
// The owner syncs while it replicates, so Replication is only the time after the sync.
func (s Stages) AddService(env *host.Environment, service Service, dequeuedAt time.Duration) {
	syncDuration := max(0, env.Disk.FindSlowSyncEnd(service.syncID)-service.startedAt)
	s.AddDuration(Election, service.startedAt-dequeuedAt)
	s.AddDuration(Sync, syncDuration)
	s.AddDuration(Replication, env.Clock.Now()-service.startedAt-syncDuration)
}
