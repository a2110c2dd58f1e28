package link

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/signing"
)

// takeoverDelay is how long the process that superseded this one must be unreachable before this one
// replaces it. It spans several redials, so that each peer that reaches the other process can say so.
const takeoverDelay = 3 * timeouts.MaxRedialDelay

// exclusionLifetime ends an exclusion that no peer repeats. It exceeds the longest interval between redials.
const exclusionLifetime = 2 * maxBackgroundRedialDelay

// localBoot tracks whether the cluster accepts this boot, and restarts a superseded one.
//
// A process is superseded when its disk is an old copy, or when a second process has started under its name.
// It cannot tell which, so it relies on its peers: it starts again, with a higher counter, only when they
// do not reach the other boot.
type localBoot struct {
	env       *host.Environment
	bootEntry *wire.ClusterEntry
	phase     bootPhase
	// exclusion is why the cluster refuses this boot, or nil.
	exclusion              *ExclusionError
	excludedAt, takeoverAt time.Duration
	// acceptableAt is the earliest end of bootStarting.
	acceptableAt time.Duration
}

type bootPhase uint8

const (
	// bootStarting ends when a peer acknowledges a frame of this boot.
	bootStarting bootPhase = iota
	bootAccepted
	bootSuperseded
	bootRestarting
)

// CheckOwnAdmission returns the reason for which the cluster refuses this boot, or nil.
func (m *Manager) CheckOwnAdmission() error {
	if b := &m.localBoot; b.exclusion == nil || b.phase < bootSuperseded && m.env.Clock.Now()-b.excludedAt > exclusionLifetime {
		return nil
	}
	return m.localBoot.exclusion
}

// admitFrame reports whether this boot may handle a frame. A superseded one may not, because the sender means
// the other process: it could count a vote that was given to that one.
func (b *localBoot) admitFrame(frame *wire.Frame) bool {
	if b.phase == bootStarting && frame.Acknowledged > 0 && b.env.Clock.Now() >= b.acceptableAt {
		b.phase = bootAccepted
	}
	return b.phase < bootSuperseded
}

// handleJoin makes the first boot of a disk ignore acknowledgements until the cluster has had the time to refuse it.
// They may come from other nodes with empty disks, which know of no earlier boot either.
func (b *localBoot) handleJoin() {
	if b.phase < bootSuperseded && b.bootEntry.Version == 1 {
		b.phase, b.acceptableAt = bootStarting, b.env.Clock.Now()+takeoverDelay
	}
}

func (b *localBoot) applyEntry(entry *wire.ClusterEntry) {
	switch {
	case b.phase >= bootSuperseded:
	case entry.Key == b.bootEntry.Key && entry != b.bootEntry:
		if b.phase == bootAccepted {
			b.takeoverAt = b.env.Clock.Now() + takeoverDelay
		}
		_, _, address := decodeBootEntry(entry)
		b.phase = bootSuperseded
		b.exclusion = &ExclusionError{Entry: entry, Reason: fmt.Sprintf(
			"start %d of this node was superseded by start %d at %s", b.bootEntry.Version, entry.Version, address)}
	case b.exclusion != nil && entry.Key == b.exclusion.Entry.Key && clusterstate.CompareEntries(entry, b.exclusion.Entry) > 0:
		b.exclusion = nil
	}
}

// handleExclusion takes a refusal from a node of this node's own cluster.
func (b *localBoot) handleExclusion(state *clusterstate.Table, guard *signing.Guard, exclusion *ExclusionError) {
	entry := exclusion.Entry
	if entry.Key != b.bootEntry.Key {
		// The entry is not merged, because it has arrived without those that precede it.
		if guard.ConfirmsExclusion(entry) {
			b.exclusion, b.excludedAt = exclusion, b.env.Clock.Now()
		}
		return
	}
	if state.MergeReceived(entry) != nil || b.phase != bootSuperseded {
		return
	}
	b.exclusion = exclusion
	if now := b.env.Clock.Now(); exclusion.isSuccessorRunning {
		b.takeoverAt = now + takeoverDelay
	} else if now >= b.takeoverAt {
		b.phase = bootRestarting
		b.env.Logger.Warn("restarting with a higher start counter, because the cluster knows a later start that is not running",
			"start_count", b.bootEntry.Version, "known_start_count", entry.Version)
		b.env.Disk.AfterSync(b.env.Restart)
	}
}
