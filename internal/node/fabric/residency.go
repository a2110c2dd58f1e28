package fabric

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// roomHostCount nodes are tried for one Yjs socket.
	roomHostCount = 3
	// tunnelCheckInterval adds to the time in which a link finds a failure.
	tunnelCheckInterval = 250 * time.Millisecond
)

var errRoomHostFailed = errors.New("it has failed")

// HasForeignDocument reports whether some document may have a residency that this node lacks. It is safe for concurrent use.
func (f *Fabric) HasForeignDocument() bool { return f.placer.Labels.HasForeignDocument() }

// HasForeignLabel is residency.Registry.HasForeignLabel.
func (f *Fabric) HasForeignLabel() bool { return f.placer.Labels.HasForeignLabel() }

// FindConfiguration is routing.Router.FindConfiguration.
func (f *Fabric) FindConfiguration(documentID string) *wire.Configuration {
	return f.router.FindConfiguration(location.DocumentKey(documentID))
}

// ReadConfiguration asks the document's home shard, which needs none of its replicas. It yields nil after a failure too.
func (f *Fabric) ReadConfiguration(documentID string, done func(*wire.Configuration)) {
	wiring{f}.ReadHomeShard(location.DocumentKey(documentID), func(record *wire.Record, _ *wire.Error) { done(record.GetConfiguration()) })
}

// FindMissingLabel returns a label that the node lacks although it has started with a replica or a spooled object of that residency, or "".
func (f *Fabric) FindMissingLabel() string {
	for _, residency := range archive.ListSpooledResidencies(f.env) {
		if !f.env.SatisfiesResidency(residency) {
			return residency
		}
	}
	return f.engine.Catalog().GetMissingLabel()
}

// ListShortLabels is placement.Placer.ListShortLabels.
func (f *Fabric) ListShortLabels() []string { return f.placer.ListShortLabels() }

// ListRoomHosts returns the nodes to which this one may proxy the Yjs clients of a document with label, nearest first.
func (f *Fabric) ListRoomHosts(label, documentID string, omitsOwnDomain bool) (nodes []*wire.Node) {
	group := location.Group{Key: location.DocumentKey(documentID), Residency: label}
	for _, site := range f.placer.ListNearbySites(group) {
		peer := f.overlay.HostPeer(site, location.Position(group.Key), overlay.Constraints{Residency: label, NeedsNoSpace: true})
		if peer != nil && (!omitsOwnDomain || peer.Node().FailureDomain != f.env.Self.FailureDomain) {
			nodes = append(nodes, peer.Node())
		}
		if len(nodes) == roomHostCount {
			break
		}
	}
	return nodes
}

// WatchRoomHost calls onFailure once node is unavailable, unless hasEnded has returned true.
func (f *Fabric) WatchRoomHost(node *wire.Node, hasEnded func() bool, onFailure func(error)) {
	_ = f.tunnels.addWatcher(tunnelKey{nodeName: node.Name}, func() error {
		peer := f.links.GetPeer(node)
		if peer.Probe(); !peer.IsAvailable() {
			return errRoomHostFailed
		}
		return nil
	}, tunnelWatcher{hasEnded, onFailure})
}

// WatchMember calls onFailure once the node of handshake is not a member or is revoked, unless hasEnded has returned true.
// It also returns the error if that is so already.
func (f *Fabric) WatchMember(handshake host.Handshake, hasEnded func() bool, onFailure func(error)) error {
	key := tunnelKey{handshake.Node, handshake.Certificate}
	return f.tunnels.addWatcher(key, func() error { return f.links.CheckMember(handshake) }, tunnelWatcher{hasEnded, onFailure})
}
