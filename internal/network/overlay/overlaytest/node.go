package overlaytest

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/upgrade"
)

// Node is a simulated machine and its newest boot.
type Node struct {
	*world.Node
	*Boot
	SiteIndex int
	// Seeds, if set, replaces those of Cluster.Config in each later start.
	Seeds []string
	// ReturnedAt is for tests to record when the node last recovered from a fault.
	ReturnedAt time.Duration
}

// IsLive reports whether the node is running and not paused.
func (n *Node) IsLive() bool { return n.IsRunning() && !n.IsPaused() }

// Boot is the program of one start of a node. It answers a routed call with its node's name as the
// reply's key.
type Boot struct {
	*overlay.Overlay
	Links      *link.Manager
	Membership *membership.Membership
	// TopologyChangeCount counts the calls of HandleTopologyChange.
	TopologyChangeCount int
	// OnMessage, if set, receives each message before the overlay does.
	OnMessage func(*wire.Message)

	env *host.Environment
}

func newBoot(env *host.Environment, config overlay.Config) *Boot {
	b := &Boot{env: env}
	config.ClientURL = "https://" + env.Self.Name + ":7400"
	config.AdminURL = "https://" + env.Self.Name + ":7402"
	b.Links = link.NewManager(env, b)
	b.Overlay = overlay.New(env, b.Links, config, b)
	b.Membership = membership.New(env, b.Links, b.Overlay, func() {})
	upgrade.MigrateClusterState(env, b.Overlay, b.Membership)
	b.Membership.Start()
	return b
}

// Connections implements world.Program.
func (b *Boot) Connections() host.ConnectionHandler { return b.Links }

// Flush implements world.Program.
func (b *Boot) Flush() {
	b.Links.DeliverLocal()
	b.Links.Flush()
	b.env.Disk.Flush()
}

// HandleMessage implements link.Handler.
func (b *Boot) HandleMessage(from *link.Peer, message *wire.Message) {
	if b.OnMessage != nil {
		b.OnMessage(message)
	}
	b.Overlay.HandleMessage(from, message)
}

// HandleReset implements link.Handler.
func (b *Boot) HandleReset(*link.Peer) {}

// HandleRouted implements overlay.Handler.
func (b *Boot) HandleRouted(_ *wire.Message, reply func(*wire.Message)) {
	reply(&wire.Message{Key: b.env.Self.Name})
}

// HandleTopologyChange implements overlay.Handler.
func (b *Boot) HandleTopologyChange() { b.TopologyChangeCount++ }

// HandleRTT implements link.Handler.
func (b *Boot) HandleRTT(peer *link.Peer, sample time.Duration) { b.Overlay.HandleRTT(peer, sample) }
