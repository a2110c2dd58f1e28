package migration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// reserveTimeout covers the wait in the receiver's admission queue.
	reserveTimeout = time.Minute
	// maxReserveWait keeps a long queue from admitting only the moves whose owners have stopped waiting.
	maxReserveWait = reserveTimeout * 3 / 4
	// followerCost is the CPU time that a move costs a new voter. ownerCost adds the election, the
	// publication of the record and the subscriptions that follow.
	followerCost = 60 * time.Microsecond
	ownerCost    = 2500 * time.Microsecond
	// A node with edits needs 20 s to admit maxMoveBacklog owners.
	maxMoveBacklog = int(20 * time.Second / (3 * ownerCost))
)

// HasMoveBacklog reports whether a new move would wait for longer than editors should wait for their document.
func (m *Migrator) HasMoveBacklog() bool {
	return len(m.ingress.requests[admission.Move]) > maxMoveBacklog
}

// Reserve asks each of nodes to admit a replica of key. The first also reserves the followers that
// request asks for. done receives the nodes and their boot IDs, the first node first.
func (m *Migrator) Reserve(key string, nodes []*wire.Node, request *wire.Reserve, done func([]*wire.Member, error)) {
	m.reserveWithin(0, key, nodes, request, done)
}

// reserveWithin is Reserve whose calls may wait for maxDelay, to join a batch.
func (m *Migrator) reserveWithin(maxDelay time.Duration, key string, nodes []*wire.Node, request *wire.Reserve, done func([]*wire.Member, error)) {
	if len(nodes) == 0 {
		done(nil, nil)
		return
	}
	members := make([][]*wire.Member, len(nodes))
	remainingCount := len(nodes)
	var firstError error
	for index, node := range nodes {
		handleReply := func(reply *wire.Message, err error) {
			if reply.GetReservation().GetIsSizeRefused() {
				m.sizeRefusals.Add(reservationID{key, node.Name}, m.env.Clock.Now()+sizeRefusalLifetime)
			}
			if reply.GetReservation().GetIsLinkReset() {
				err = link.ErrReset
			} else if refusal := reply.GetReservation().GetRefusal(); refusal != "" {
				err = fmt.Errorf("node %q refused the replica: %s", node.Name, refusal)
			}
			members[index], firstError = reply.GetReservation().GetMembers(), cmp.Or(firstError, err)
			remainingCount--
			if remainingCount == 0 {
				done(slices.Concat(members...), firstError)
			}
		}
		if peer := m.links.GetPeer(node); index > 0 && request.Priority.GetRepair() && isHolder(request, node) && peer.DownDuration() >= timeouts.OpenRepair {
			// The repair keeps this voter because nothing can replace it. The first node has yet to answer.
			members[index] = []*wire.Member{{Node: node, BootId: peer.BootID()}}
			remainingCount--
		} else {
			m.reservations.sendRequest(peer, reservationItem{key, request, handleReply}, maxDelay)
		}
		if request.FollowerCount > 0 {
			request = withoutFollowers(request)
		}
	}
}

func (m *Migrator) newReserveRequest(replica *replication.Replica, plan Plan) *wire.Reserve {
	request := &wire.Reserve{
		SizeBytes: replica.StateMachine().SizeBytes(), Priority: plan.Priority, Source: m.env.Self,
		FollowerCount: uint32(plan.FollowerCount), Residency: replica.Configuration().Residency,
	}
	for _, member := range replica.Configuration().Members {
		if status := replica.MemberStatus(member.ReplicaId); !status.IsLost && !status.IsDraining {
			request.Holders = append(request.Holders, member.Node)
		}
	}
	return request
}

// isOptional reports whether a move only saves latency. Neither a repair nor an operator's move does.
func isOptional(priority *wire.Priority) bool { return priority.GetSavingPerByte() > 0 }

func withoutFollowers(request *wire.Reserve) *wire.Reserve {
	return &wire.Reserve{
		SizeBytes: request.SizeBytes, Priority: request.Priority, Source: request.Source, Holders: request.Holders, Residency: request.Residency,
	}
}

func isHolder(request *wire.Reserve, node *wire.Node) bool {
	return slices.ContainsFunc(request.Holders, func(holder *wire.Node) bool { return holder.Name == node.Name })
}

// HandleReserve admits a replica, and then its followers. An admission holds nothing, so two
// nodes that reserve each other cannot deadlock.
func (m *Migrator) HandleReserve(from *link.Peer, message *wire.Message) {
	request := message.GetReserve()
	reply := func(followers []*wire.Member, err error) {
		reservation := &wire.Reservation{Members: append([]*wire.Member{{Node: m.env.Self, BootId: m.env.BootID}}, followers...)}
		if err != nil {
			reservation = &wire.Reservation{
				Refusal: err.Error(), IsLinkReset: errors.Is(err, link.ErrReset), IsSizeRefused: errors.Is(err, errNoDiskSpace),
			}
		}
		from.Reply(message, &wire.Message{Body: &wire.Message_Reservation{Reservation: reservation}})
	}
	m.admitReplica(message.Key, request, func(err error) {
		if err != nil || request.FollowerCount == 0 {
			reply(nil, err)
			return
		}
		m.reserveFollowers(message.Key, request, reply)
	})
}

// reserveFollowers chooses the followers that request asks for, and chooses again if one refuses the size.
func (m *Migrator) reserveFollowers(key string, request *wire.Reserve, done func([]*wire.Member, error)) {
	// No refusal of these attempts expires before deadline, so each attempt excludes another node.
	deadline := m.env.Clock.Now() + sizeRefusalLifetime
	hasRefusedSize := func(node *wire.Node) bool { return m.HasRefusedSize(key, node) }
	var startAttempt func(lastError error)
	startAttempt = func(lastError error) {
		followers := m.handler.ChooseFollowers(location.Group{Key: key, Residency: request.Residency}, int(request.FollowerCount), request.Holders)
		if len(followers) < int(request.FollowerCount) {
			done(nil, cmp.Or(lastError, fmt.Errorf("%d other failure domains are reachable, and %d are needed", len(followers), request.FollowerCount)))
			return
		}
		candidates := slices.DeleteFunc(slices.Clone(followers), hasRefusedSize)
		m.Reserve(key, followers, withoutFollowers(request), func(members []*wire.Member, err error) {
			if err != nil && slices.ContainsFunc(candidates, hasRefusedSize) && m.env.Clock.Now() < deadline {
				startAttempt(err)
			} else {
				done(members, err)
			}
		})
	}
	startAttempt(nil)
}

func (m *Migrator) admitReplica(key string, request *wire.Reserve, done func(error)) {
	// The sender's descriptor of this node may be stale. Only the boot that passes this check can create the replica (I7, I12).
	if err := m.env.CheckResidency(request.Residency); err != nil {
		done(err)
		return
	}
	// The next owner has the most work, and its pace also limits that of its followers.
	isOwner := request.FollowerCount > 0
	deadline := m.env.Clock.Now() + maxReserveWait
	check := func() error {
		if m.env.Clock.Now() > deadline || isOwner && isOptional(request.Priority) && m.handler.IsSpilling(key) {
			return ErrBusy
		}
		return nil
	}
	if isHolder(request, m.env.Self) {
		if isOwner && m.links.Self().GetDiskPressure() > host.GetDepartureLimit(request.SizeBytes) {
			done(errNoDiskSpace)
		} else if isOwner {
			m.ingress.enqueueRequest(&throttleRequest{cost: ownerCost, check: check, priority: request.Priority, done: done})
		} else {
			done(nil)
		}
		return
	}
	if err := m.handler.CheckCapacity(); err != nil || request.Source == nil {
		done(err)
		return
	}
	if err := m.admitStateSize(key, request.SizeBytes); err != nil {
		// The documents of a refused batch are reserved again one by one.
		if request.Priority.GetRepair() && request.BatchSize == 0 {
			m.refusedRepair = refusedRepair{request.SizeBytes, m.env.Clock.Now() + refusalReportLifetime}
		}
		done(err)
		return
	}
	// The connections are set up while the reply travels.
	source := m.links.GetPeer(request.Source)
	source.Probe()
	if request.SizeBytes > chunkBytes*3/4 {
		source.PrepareBulk()
	}
	replicaCount := max(1, int(request.BatchSize))
	cost := time.Duration(replicaCount) * followerCost
	if isOwner {
		cost = ownerCost
	}
	m.ingress.enqueueRequest(&throttleRequest{
		sizeBytes: min(int(request.SizeBytes), replicaCount*chunkBytes), cost: cost, check: check, priority: request.Priority, isFollower: !isOwner,
		// The node may fill while the request waits.
		done: func(err error) { done(cmp.Or(err, m.handler.CheckCapacity())) },
	})
}
