package overlay

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	saveDelay = 5 * time.Second
	// storedReportAge makes any report from the network replace a stored one.
	storedReportAge = maxReportAge / 2
)

var stateKey = disk.TableNode.Key("overlay")

// tableStore keeps the routing table on disk, so that a restarted node needs no seed.
type tableStore struct {
	overlay   *Overlay
	env       *host.Environment
	saveTimer *host.Timer
}

func (s *tableStore) scheduleSave() { s.saveTimer.RunWithin(saveDelay) }

// saveState writes and syncs the routing table.
func (s *tableStore) saveState() {
	o := s.overlay
	state := &wire.OverlayState{Sites: []*wire.SiteReport{o.sites.buildReport(o.local, nil)}}
	for _, site := range o.sites.ring {
		if site.isInTable {
			state.Sites = append(state.Sites, o.sites.buildReport(site, nil))
		}
	}
	s.saveTimer.Stop()
	s.env.Disk.Set(stateKey, disk.Encode(state))
	s.env.Disk.AfterSync(func() {})
}

// loadState restores the stored sites and creates this node's descriptor.
func (s *tableStore) loadState() {
	o := s.overlay
	if data, found := s.env.Disk.Get(stateKey); found {
		// The stored table has the near sites. When a region returns, exploration would be half of its handshakes (I10).
		o.upkeep.exploresAt = s.env.Clock.Now() + timeouts.Recovery
		for _, report := range disk.Decode[wire.OverlayState](data).Sites {
			report.AgeMs = uint64(storedReportAge.Milliseconds())
			if site := o.sites.mergeReport(report); site == o.local {
				o.sites.setLatencies(site, report.Coordinate, report.ReplicaRttUs, 0)
			} else if site != nil {
				site.isInTable = true
			}
		}
	}
	descriptor := o.publisher.buildDescriptor(false, false, 0)
	if stored := o.local.FindNode(s.env.Self.Name); stored != nil {
		descriptor = o.publisher.continueDescriptor(stored.descriptor, false)
	}
	o.publisher.publishDescriptor(descriptor)
}
