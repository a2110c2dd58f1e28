package launcher

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/node/admin"
)

// removalQueryTimeout bounds the delay that a paused node adds to RefreshRemovals.
const removalQueryTimeout = time.Second

// IsRemoved reports whether Start or RefreshRemovals found that an operator had removed the node.
func (n *Node) IsRemoved() bool { return n.isRemoved.Load() }

// RefreshRemovals updates IsRemoved from the nodes that answer.
func (c *Cluster) RefreshRemovals(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, removalQueryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, node := range c.nodes {
		queries.Go(func() {
			if statistics, err := node.GetStatistics(ctx); err == nil {
				c.recordRemovals(statistics)
			}
		})
	}
	queries.Wait()
}

// recordRemovals takes the statistics of any node, because a removed node may not know of its removal.
func (c *Cluster) recordRemovals(statistics *admin.Statistics) {
	for _, node := range c.nodes {
		if slices.Contains(statistics.RemovedSites, node.Site) || slices.Contains(statistics.RemovedNodes, node.Name) {
			node.isRemoved.Store(true)
		}
	}
}

func (c *Cluster) stopRemovedNodes(ctx context.Context) error {
	removed := c.filterNodes(func(node *Node) bool { return node.IsRemoved() && node.IsRunning() })
	return forEach(ctx, removed, 1, func(node *Node, _ context.Context) error {
		c.config.OnProgress(fmt.Sprintf("leaving out %s, which was removed from the cluster", node.Name))
		return node.Kill()
	})
}
