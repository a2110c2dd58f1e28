package node

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/security/pki"
	"github.com/bivane/fabric/internal/storage"
)

// Platform is the part of a node's surroundings that a harness may replace.
type Platform struct {
	// FS holds data_dir.
	FS vfs.FS
	// Dial connects to a peer, and WrapListener adapts the listener of the peer port.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// LookupHost returns the hosts that Dial receives for a name.
	LookupHost   func(ctx context.Context, name string) ([]string, error)
	WrapListener func(net.Listener) net.Listener
	// GetWallTime returns the calendar time of the fabric.
	GetWallTime func() time.Time

	// The remaining fields are optional.
	// NetworkWarning is that of host.Environment.
	NetworkWarning  string
	PlacementPolicy placement.Policy
	Observer        fabric.Observer
	// Authority makes the node sign the commands that its admin port authorizes, so that a local cluster needs no key at hand.
	Authority *pki.Authority
	// OnTurnEnd runs on the event loop.
	OnTurnEnd func()
	// AdminActions maps a path of the admin port to what a POST request there does. An action may step the clock.
	AdminActions map[string]func() error
}

// PlatformLoader returns the platform of the node self. The admin port is open when it runs, so a
// change to the files that it reads either precedes it or can be announced at the admin port.
type PlatformLoader func(settings *config.Config, self *wire.Node) (Platform, error)

// NewSystemPlatform returns the operating system's disk, network and clock.
func NewSystemPlatform() Platform {
	return Platform{
		FS: storage.DiskFS, Dial: nonblocking.Dial, LookupHost: net.DefaultResolver.LookupHost,
		GetWallTime: time.Now, NetworkWarning: describeNetworkLimit(),
		WrapListener: func(listener net.Listener) net.Listener { return nonblocking.Listener{Listener: listener} },
	}
}

func describeNetworkLimit() string {
	if err := nonblocking.CheckBBR(); err != nil {
		return fmt.Sprintf("the kernel refuses BBR (%v), so distant opens and moves take several times longer; "+
			"load the module tcp_bbr, list bbr in net.ipv4.tcp_allowed_congestion_control, and restart the node", err)
	}
	return ""
}
