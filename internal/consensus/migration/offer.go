package migration

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// An offer is a reservation that nobody has asked for yet. It travels with an editor's open, so a
// move on open saves the reservation's round trip, and the followers connect to the owner early.
const (
	maxOfferCount = 1024
	offerLifetime = 2 * time.Second
	// maxOfferBacklog is the number of waiting admissions that an offer may overtake.
	maxOfferBacklog = 5
)

type reservationID struct{ key, node string }

type offer struct {
	members   []*wire.Member
	expiresAt time.Duration
}

// SendOffer tells owner that this node and followerCount others admit key. Under
// load it sends nothing, and a move waits in the admission queue instead.
func (m *Migrator) SendOffer(key string, owner *link.Peer, followerCount int) {
	if replica := m.engine.Find(key); replica != nil && location.IsMoving(replica.Configuration()) {
		// The handover has released the subscription, which is opening again.
		return
	}
	if m.handler.CheckCapacity() != nil || m.ingress.requestCount > maxOfferBacklog {
		return
	}
	m.ingress.enqueueRequest(&throttleRequest{sizeBytes: chunkBytes, cost: ownerCost, done: func(error) {}})
	members := []*wire.Member{{Node: m.env.Self, BootId: m.env.BootID}}
	for _, node := range m.handler.ChooseFollowers(location.Group{Key: key}, followerCount, nil) {
		follower := m.links.GetPeer(node)
		follower.Send(&wire.Message{Key: key, Body: &wire.Message_Reserve{Reserve: &wire.Reserve{Source: owner.Node()}}})
		if follower.IsConnected() {
			members = append(members, &wire.Member{Node: follower.Node(), BootId: follower.BootID()})
		}
	}
	if len(members) > followerCount {
		owner.Send(&wire.Message{Key: key, Body: &wire.Message_Reservation{Reservation: &wire.Reservation{Members: members}}})
	}
}

// HandleOffer stores a Reservation that answers no call.
func (m *Migrator) HandleOffer(from *link.Peer, message *wire.Message) {
	m.offers.Add(reservationID{message.Key, from.Node().Name}, offer{message.GetReservation().Members, m.env.Clock.Now() + offerLifetime})
	// An early read may have started the move already.
	if own := m.moves[m.engine.Find(message.Key)]; own != nil && own.useOffer != nil {
		own.useOffer()
	}
}

// takeOffer returns the members that make request to nodes unnecessary, or nil.
func (m *Migrator) takeOffer(key string, nodes []*wire.Node, request *wire.Reserve) []*wire.Member {
	// The sender of an offer does not know the document's residency.
	if len(nodes) != 1 || request.Residency != "" {
		return nil
	}
	id := reservationID{key, nodes[0].Name}
	found, _ := m.offers.Peek(id)
	m.offers.Remove(id)
	if m.env.Clock.Now() >= found.expiresAt || len(found.members) != int(request.FollowerCount)+1 {
		return nil
	}
	return found.members
}
