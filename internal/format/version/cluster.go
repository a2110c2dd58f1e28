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
	// Cluster5 is the newest version that release 0.4.0 supports.
	Cluster5 Cluster = 5
	// Cluster6 is the newest version that release 0.4.1 supports.
	Cluster6 Cluster = 6
	// MaxCluster is that of a new cluster, and of an upgraded one after `bivane upgrade finalize`.
	MaxCluster = Cluster6
)

// Gate holds the cluster's version, which says what a node may store and send. The version never falls.
// The zero value has MinCluster. It is safe for concurrent use.
//
// An older release ignores the unknown fields of a log entry. So only the node that proposes an entry may ask the
// gate, and applying an entry must depend on that entry alone.
type Gate struct{ cluster atomic.Uint32 }

// Raise sets the version to target, unless it is higher already. Only one goroutine may call it.
func (g *Gate) Raise(target Cluster) { g.cluster.Store(uint32(max(target, g.GetCluster()))) }

// Finalize raises the version to MaxCluster.
func (g *Gate) Finalize() { g.Raise(MaxCluster) }

// GetCluster returns the cluster's version, as far as the node knows it.
func (g *Gate) GetCluster() Cluster { return max(MinCluster, Cluster(g.cluster.Load())) }

// IsAtLeast reports whether the cluster has the required version, and so refuses every node that lacks it.
func (g *Gate) IsAtLeast(required Cluster) bool { return g.GetCluster() >= required }

// IsFinalized reports whether the upgrade from release 0.3.0 is finalized, so that the cluster has at least Cluster5.
func (g *Gate) IsFinalized() bool { return g.IsAtLeast(Cluster5) }

// CheckVersion returns the refusal of a feature that needs the required version, or nil.
func (g *Gate) CheckVersion(feature string, required Cluster) error {
	if current := g.GetCluster(); current < required {
		return fmt.Errorf("%s needs cluster version %d, and the cluster has %d: upgrade every node, and run `bivane upgrade finalize`",
			feature, required, current)
	}
	return nil
}

// CheckFeature is CheckVersion for a feature that needs Cluster5.
func (g *Gate) CheckFeature(feature string) error { return g.CheckVersion(feature, Cluster5) }
