package overlay

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	saveDelay = 5 * time.Second
	// storedReportAge makes any report from the network replace a stored one.
	storedReportAge = maxReportAge / 2
)

var stateKey = disk.TableNode.Key("overlay")

func (o *Overlay) scheduleSave() { o.saveTimer.RunWithin(saveDelay) }

// saveState writes and syncs the routing table.
func (o *Overlay) saveState() {
	state := &wire.OverlayState{Sites: []*wire.SiteReport{o.buildReport(o.local, nil)}}
	for _, site := range o.ring {
		if site.isInTable {
			state.Sites = append(state.Sites, o.buildReport(site, nil))
		}
	}
	o.saveTimer.Stop()
	o.env.Disk.Set(stateKey, disk.Encode(state))
	o.env.Disk.AfterSync(func() {})
}

// loadState restores the stored sites and creates this node's descriptor.
func (o *Overlay) loadState() {
	if data, found := o.env.Disk.Get(stateKey); found {
		for _, report := range disk.Decode[wire.OverlayState](data).Sites {
			report.AgeMs = uint64(storedReportAge.Milliseconds())
			if site := o.mergeReport(report); site == o.local {
				o.setLatencies(site, report.Coordinate, report.ReplicaRttUs, 0)
			} else if site != nil {
				site.isInTable = true
			}
		}
	}
	descriptor := o.buildDescriptor(false, false, 0)
	if stored := o.local.FindNode(o.env.Self.Name); stored != nil {
		descriptor = o.continueDescriptor(stored.descriptor, false)
	}
	o.publishDescriptor(descriptor)
}
