package launcher

import (
	"context"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/node/admin"
)

// IsRemoved reports whether Start found that an operator had removed the node in an earlier run.
func (n *Node) IsRemoved() bool { return n.isRemoved.Load() }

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
