package launcher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/node/admin"
)

const faultReloadTimeout = 2 * time.Second

// AddFault applies fault to this host's nodes, also across their restarts, until RemoveFault(id).
func (c *Cluster) AddFault(ctx context.Context, id string, fault emulation.Fault) error {
	c.faultMutex.Lock()
	c.faults[id] = fault
	err := c.writeFaults()
	c.faultMutex.Unlock()
	return errors.Join(err, c.announceFault(ctx, fault))
}

// RemoveFault ends the fault with the given id.
func (c *Cluster) RemoveFault(ctx context.Context, id string) error {
	c.faultMutex.Lock()
	fault := c.faults[id]
	delete(c.faults, id)
	err := c.writeFaults()
	c.faultMutex.Unlock()
	return errors.Join(err, c.announceFault(ctx, fault))
}

func (c *Cluster) writeFaults() error {
	return writeJSON(c.getFaultsFile(), slices.AppendSeq([]emulation.Fault{}, maps.Values(c.faults)))
}

func (c *Cluster) announceFault(ctx context.Context, fault emulation.Fault) error {
	nodes := c.filterNodes(func(node *Node) bool { return fault.AffectsLinks() || slices.Contains(fault.Nodes, node.Name) })
	return forEach(ctx, nodes, maxConcurrentRequests, (*Node).reloadFaults)
}

// reloadFaults makes the node read the faults file. A failed connection is no error: a node that is
// down reads the file as it starts, and a stalled one finds the request in its socket.
func (n *Node) reloadFaults(ctx context.Context) error {
	if !n.isActive() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, faultReloadTimeout)
	defer cancel()
	if refusal, found := errors.AsType[*admin.Error](n.Admin().Call(ctx, http.MethodPost, admin.PathReloadFaults, nil, nil)); found {
		return fmt.Errorf("reload the faults of node %s: %w", n.Name, refusal)
	}
	return nil
}
