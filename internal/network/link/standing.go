package link

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// takeoverDelay is how long the process that superseded this one must be unreachable before this one
// replaces it. It spans several redials, so that each peer that reaches the other process can say so.
const takeoverDelay = 3 * maxRedialDelay

// exclusionLifetime ends an exclusion that no peer repeats. It exceeds the longest interval between redials.
const exclusionLifetime = 2 * maxBackgroundRedialDelay

// standing tracks whether the cluster accepts this boot, and restarts a superseded one.
//
// A process is superseded when its disk is an old copy, or when a second process has started under its name.
// It cannot tell which, so it relies on its peers: it starts again, with a higher counter, only when they
// do not reach the other boot.
type standing struct {
	env       *host.Environment
	bootEntry *wire.ClusterEntry
	phase     bootPhase
	// exclusion is why the cluster refuses this boot, or nil.
	exclusion              *ExclusionError
	excludedAt, takeoverAt time.Duration
}

type bootPhase uint8

const (
	// bootStarting ends when a peer acknowledges a frame of this boot.
	bootStarting bootPhase = iota
	bootAccepted
	bootSuperseded
	bootRestarting
)

// CheckStanding returns the reason for which the cluster refuses this boot, or nil.
func (m *Manager) CheckStanding() error {
	if s := &m.standing; s.exclusion == nil || s.phase < bootSuperseded && m.env.Clock.Now()-s.excludedAt > exclusionLifetime {
		return nil
	}
	return m.standing.exclusion
}

// admitFrame reports whether this boot may handle a frame. A superseded one may not, because the sender means
// the other process: it could count a vote that was given to that one.
func (s *standing) admitFrame(frame *wire.Frame) bool {
	if frame.Acknowledged > 0 {
		s.phase = max(s.phase, bootAccepted)
	}
	return s.phase < bootSuperseded
}

func (s *standing) applyEntry(entry *wire.ClusterEntry) {
	switch {
	case s.phase >= bootSuperseded:
	case entry.Key == s.bootEntry.Key && entry != s.bootEntry:
		if s.phase == bootAccepted {
			s.takeoverAt = s.env.Clock.Now() + takeoverDelay
		}
		_, address := decodeBootEntry(entry)
		s.phase = bootSuperseded
		s.exclusion = &ExclusionError{Entry: entry, Reason: fmt.Sprintf(
			"start %d of this node was superseded by start %d at %s", s.bootEntry.Version, entry.Version, address)}
	case s.exclusion != nil && entry.Key == s.exclusion.Entry.Key && clusterstate.CompareEntries(entry, s.exclusion.Entry) > 0:
		s.exclusion = nil
	}
}

// handleExclusion takes a refusal from a node of this node's own cluster.
func (s *standing) handleExclusion(state *clusterstate.Table, exclusion *ExclusionError) {
	entry := exclusion.Entry
	if entry.Key != s.bootEntry.Key {
		// An older entry shows that the peer is out of date. A newer one is not merged, because it has
		// arrived without those that precede it.
		if clusterstate.CompareEntries(entry, state.GetEntry(entry.Key)) >= 0 {
			s.exclusion, s.excludedAt = exclusion, s.env.Clock.Now()
		}
		return
	}
	state.MergeEntries(entry)
	if s.phase != bootSuperseded {
		return
	}
	s.exclusion = exclusion
	if now := s.env.Clock.Now(); exclusion.isSuccessorRunning {
		s.takeoverAt = now + takeoverDelay
	} else if now >= s.takeoverAt {
		s.phase = bootRestarting
		s.env.Logger.Warn("restarting with a higher start counter, because the cluster knows a later start that is not running",
			"start_count", s.bootEntry.Version, "known_start_count", entry.Version)
		s.env.Disk.AfterSync(s.env.Restart)
	}
}
