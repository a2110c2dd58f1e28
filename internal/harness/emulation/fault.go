package emulation

import (
	"slices"
	"time"
)

// Fault is a condition of some nodes. The effects of overlapping faults add up.
type Fault struct {
	// Nodes names the targets.
	Nodes []string `json:"nodes"`
	// PeerSites restricts Isolate and LinkDelay to the links to these sites. Nil means all sites.
	PeerSites []string `json:"peer_sites,omitzero"`
	// Isolate silently drops the traffic between the targets and other nodes.
	Isolate bool `json:"isolate,omitzero"`
	// OneWay restricts Isolate to what the targets send.
	OneWay bool `json:"one_way,omitzero"`
	// LinkDelay is added to the RTT of the targets' links, except between targets in one site.
	LinkDelay   time.Duration `json:"link_delay_ns,omitzero"`
	SyncDelay   time.Duration `json:"sync_delay_ns,omitzero"`
	ClockOffset time.Duration `json:"clock_offset_ns,omitzero"`
	// DiskFull makes writes fail with ENOSPC.
	DiskFull bool `json:"disk_full,omitzero"`
	// DiskLow reports no free space, but lets writes succeed, as they do in the node's reserve.
	DiskLow bool `json:"disk_low,omitzero"`
}

// AffectsLinks reports whether nodes other than the targets need to know the fault.
func (f Fault) AffectsLinks() bool { return f.Isolate || f.LinkDelay != 0 }

// faultSet is the immutable combined effect of faults on one node.
type faultSet struct {
	links                  []linkFault
	syncDelay, clockOffset time.Duration
	isDiskFull, isDiskLow  bool
}

type linkFault struct {
	Fault
	targets, peerSites map[string]bool
}

func newFaultSet(faults []Fault, nodeName string) *faultSet {
	set := &faultSet{}
	for _, fault := range faults {
		if fault.AffectsLinks() {
			set.links = append(set.links, linkFault{fault, makeSet(fault.Nodes), makeSet(fault.PeerSites)})
		}
		if slices.Contains(fault.Nodes, nodeName) {
			set.syncDelay += fault.SyncDelay
			set.clockOffset += fault.ClockOffset
			set.isDiskFull = set.isDiskFull || fault.DiskFull
			set.isDiskLow = set.isDiskLow || fault.DiskLow
		}
	}
	return set
}

func makeSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func (f *linkFault) coversLink(target, peer *endpoint) bool {
	return f.targets[target.Name] && (f.PeerSites == nil || f.peerSites[peer.site.Name])
}

func (s *faultSet) isBlocked(from, to *endpoint) bool {
	for index := range s.links {
		fault := &s.links[index]
		if fault.Isolate && fault.targets[from.Name] != fault.targets[to.Name] &&
			(fault.coversLink(from, to) || !fault.OneWay && fault.coversLink(to, from)) {
			return true
		}
	}
	return false
}

func (s *faultSet) getLinkDelay(a, b *endpoint) (delay time.Duration) {
	for index := range s.links {
		fault := &s.links[index]
		isInternal := a.site == b.site && fault.targets[a.Name] && fault.targets[b.Name]
		if !isInternal && (fault.coversLink(a, b) || fault.coversLink(b, a)) {
			delay += fault.LinkDelay
		}
	}
	return delay
}
