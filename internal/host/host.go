// Package host defines what a node's state machines need from the process that runs them: time,
// randomness, connections and a store. The node package supplies real ones and the simulation
// package seeded ones. Everything here is used from one goroutine, the event loop.
package host

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

// Environment is the injected world of one boot of one node.
type Environment struct {
	Self *wire.Node
	// Labels is sorted, and constant during a boot. The node may store the documents whose residency is one of them.
	Labels []string
	// BootID is random, not 0, and different on each start.
	BootID uint64
	Clock  *Clock
	// Admission orders and paces the work of the event loop. Only it and ClusterVersion are safe for concurrent use.
	Admission *admission.Controller
	Random    *rand.Rand
	Network   Network
	Disk      *Disk
	Logger    *slog.Logger
	Signer    Signer
	// Allocate passes an empty buffer with capacityBytes to done, in a later event. Clearing a large one
	// takes too long for the event loop.
	Allocate func(capacityBytes int, done func([]byte))
	// RunBlocking runs work outside the event loop, and then done in a later event. work shares no mutable state with the loop.
	RunBlocking func(work, done func())
	// RunBeside, unless it is nil, runs background on another processor while the caller runs foreground, and returns when both have.
	// They share no mutable state. It is for the start of a boot, before the event loop runs.
	RunBeside func(foreground, background func())
	// ClusterVersion is opened by the links, before the node handles a message that depends on it.
	ClusterVersion version.Gate
	// ArchiveIDs has, by residency, the ID of the archive of such documents, if they have one. A new bucket has a higher ID, and
	// none of what was uploaded under a lower one. Package archive writes it.
	ArchiveIDs map[string]uint64
	// MaxClusterVersion is 0, unless a test emulates a build that supports less than version.MaxCluster.
	MaxClusterVersion version.Cluster
	// RaiseDiskFormat, unless it is nil, durably makes the builds that lack target refuse the disk.
	RaiseDiskFormat func(target version.Cluster)
	// NetworkWarning, unless empty, tells operators how the host makes connections slow.
	NetworkWarning string
	// Restart ends this boot soon after the current turn, as a crash does, and starts a new one from the same disk.
	Restart func()
}

// GetMaxClusterVersion returns the newest cluster version that the node supports.
func (e *Environment) GetMaxClusterVersion() version.Cluster {
	return cmp.Or(e.MaxClusterVersion, version.MaxCluster)
}

// MaxLabelCount bounds Environment.Labels.
const MaxLabelCount = 32

// SatisfiesResidency reports whether the node may store a document with the label residency, which may be empty.
func (e *Environment) SatisfiesResidency(residency string) bool {
	return residency == "" || slices.Contains(e.Labels, residency)
}

// CheckResidency is SatisfiesResidency with an error.
func (e *Environment) CheckResidency(residency string) error {
	if e.SatisfiesResidency(residency) {
		return nil
	}
	return fmt.Errorf("node %q lacks the label %q, which is the document's residency", e.Self.Name, residency)
}

// NewID returns a random ID that is not 0.
func (e *Environment) NewID() uint64 {
	return e.Random.Uint64() | 1
}

// DrawBackoff returns a retry delay that doubles from minDelay with each failure, up to maxDelay, less a
// random part of up to 1/jitterDivisor.
func (e *Environment) DrawBackoff(minDelay, maxDelay time.Duration, failureCount, jitterDivisor int) time.Duration {
	const maxDoublingCount = 8
	delay := min(minDelay<<min(failureCount, maxDoublingCount), maxDelay)
	return delay - time.Duration(e.Random.Int64N(int64(delay)/int64(jitterDivisor)))
}
