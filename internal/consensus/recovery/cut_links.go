package recovery

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// announcementDelay merges the suspicions of one failure, and hides brief ones.
const announcementDelay = time.Second

// cutLinks lets a node know which of its peers cannot reach each other. A group whose other voters are
// connected only through this node has no quorum while it stops, although all its own links are healthy.
type cutLinks struct {
	links  *link.Manager
	engine *replication.Engine
	timer  *host.Timer
	// received holds the names of the nodes that each peer suspects.
	received map[*link.Peer][]string
	// version increases whenever one of those lists gains a name.
	version uint64
	// sent has an entry for each peer that has ever been sent a list.
	sent map[*link.Peer]*sentList
}

type sentList struct {
	names     []string
	mayBeLost bool
}

func newCutLinks(clock *host.Clock, links *link.Manager, engine *replication.Engine) *cutLinks {
	c := &cutLinks{links: links, engine: engine, received: map[*link.Peer][]string{}, sent: map[*link.Peer]*sentList{}}
	c.timer = clock.NewTimer(c.announceSuspicions)
	return c
}

// HandleUnreachablePeers takes the current list of from.
func (r *Recovery) HandleUnreachablePeers(from *link.Peer, names []string) {
	c := r.cutLinks
	if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(c.received[from], name) }) {
		c.version++
	}
	c.received[from] = names
}

// GetCutLinksVersion returns a number that increases whenever a peer announces a new suspicion.
func (r *Recovery) GetCutLinksVersion() uint64 { return r.cutLinks.version }

// AnnounceSuspicions sends any change of this node's list now, instead of after announcementDelay.
func (r *Recovery) AnnounceSuspicions() { r.cutLinks.announceSuspicions() }

// HasConnectedQuorum reports whether one of the voters that satisfy isServing reaches a quorum of them.
func (r *Recovery) HasConnectedQuorum(configuration *wire.Configuration, isServing func(*wire.Member) bool) bool {
	suspects := func(observer, other *wire.Member) bool {
		return slices.Contains(r.cutLinks.received[r.links.GetPeer(observer.Node)], other.Node.Name)
	}
	return slices.ContainsFunc(configuration.Members, func(candidate *wire.Member) bool {
		return location.IsVoter(candidate) && isServing(candidate) && location.HasQuorum(configuration, func(voter *wire.Member) bool {
			return voter == candidate || isServing(voter) && !suspects(candidate, voter) && !suspects(voter, candidate)
		})
	})
}

func (c *cutLinks) scheduleAnnouncement() { c.timer.RunWithin(announcementDelay) }

func (c *cutLinks) handleReset(peer *link.Peer) {
	if last := c.sent[peer]; last != nil {
		last.mayBeLost = true
		c.scheduleAnnouncement()
	}
}

func (c *cutLinks) announceSuspicions() {
	var names []string
	for _, peer := range c.links.Peers() {
		if c.engine.Catalog().CountShared(peer) > 0 && peer.IsSuspected() {
			names = append(names, peer.Node().Name)
		}
	}
	message := &wire.Message{Body: &wire.Message_UnreachablePeers{UnreachablePeers: &wire.UnreachablePeers{Names: names}}}
	for _, peer := range c.links.Peers() {
		isDue := len(names) > 0 && c.engine.Catalog().CountShared(peer) > 0
		if last := c.sent[peer]; last != nil {
			isDue = last.mayBeLost || !slices.Equal(last.names, names)
		}
		if isDue && !peer.IsSelf() && !peer.IsSuspected() {
			c.sent[peer] = &sentList{names: names}
			peer.Send(message)
		}
	}
	// No event reports that a peer has begun or ceased to share a group.
	if len(names) > 0 {
		c.scheduleAnnouncement()
	}
}
