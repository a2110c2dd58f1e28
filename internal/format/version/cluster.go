package version

import (
	"fmt"
	"sync/atomic"
)

// Cluster is the version of everything that the nodes of a cluster store and send. It equals their disk format.
type Cluster uint32

const (
	// MinCluster is that of release 0.3.0. This build can run beside that release, which states no version.
	MinCluster Cluster = 4
	// MaxCluster is that of a new cluster, and of an upgraded one after `bivane upgrade finalize`.
	MaxCluster Cluster = 5
)

// Gate says whether a node may store and send what only MaxCluster defines. It opens once, and never closes.
// The zero value is closed. It is safe for concurrent use.
//
// Release 0.3.0 ignores the unknown fields of a log entry. So only the node that proposes an entry may ask the
// gate, and applying an entry must depend on that entry alone.
type Gate struct{ isFinalized atomic.Bool }

// Finalize opens the gate.
func (g *Gate) Finalize() { g.isFinalized.Store(true) }

// IsFinalized reports whether the cluster has MaxCluster, and so refuses every older node.
func (g *Gate) IsFinalized() bool { return g.isFinalized.Load() }

// GetCluster returns the cluster's version, as far as the node knows it.
func (g *Gate) GetCluster() Cluster {
	if g.IsFinalized() {
		return MaxCluster
	}
	return MinCluster
}

// CheckFeature returns the refusal of a feature that needs MaxCluster, or nil.
func (g *Gate) CheckFeature(feature string) error {
	if g.IsFinalized() {
		return nil
	}
	return fmt.Errorf("%s needs cluster version %d, and the cluster has %d: upgrade every node, and run `bivane upgrade finalize`",
		feature, MaxCluster, MinCluster)
}
