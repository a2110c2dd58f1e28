package backup

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const connectConcurrency = 32

// CallFunc sends one step to a node. An error means that the node cannot be used.
type CallFunc = func(context.Context, *wire.MaintenanceCall) (*wire.MaintenanceResult, error)

// entryNodes has, by site, the nodes that take a restore's steps directly. Each paces its own, so the restore's rate grows with the
// cluster. An element is nil until its node has answered, and again after a failure. The node at Cluster.Call then relays its steps.
type entryNodes map[string][]atomic.Pointer[CallFunc]

// connectEntryNodes reaches the nodes of listed in the background, until stop is called.
func (c *Cluster) connectEntryNodes(ctx context.Context, listed *wire.MaintenanceResult) (stop func()) {
	if c.Connect == nil {
		return func() {}
	}
	urlCounts := map[string]int{}
	c.entryNodes = entryNodes{}
	for _, site := range listed.SiteAdminUrls {
		c.entryNodes[site.Site] = make([]atomic.Pointer[CallFunc], len(site.Urls))
		for _, url := range site.Urls {
			urlCounts[url]++
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		var connections errgroup.Group
		connections.SetLimit(connectConcurrency)
		for _, site := range listed.SiteAdminUrls {
			for index, url := range site.Urls {
				// A URL that several nodes advertise is on loopback, and so names another machine here.
				if urlCounts[url] == 1 {
					connections.Go(func() error {
						c.entryNodes[site.Site][index].Store(c.connectNode(ctx, url, listed.ClusterId))
						return nil
					})
				}
			}
		}
		_ = connections.Wait() // No function fails.
	}()
	return func() {
		cancel()
		<-finished
	}
}

// connectNode returns nil unless a node of the cluster answers at adminURL.
func (c *Cluster) connectNode(ctx context.Context, adminURL string, clusterID uint64) *CallFunc {
	call, err := c.Connect(ctx, adminURL)
	if err != nil {
		return nil
	}
	if result, err := call(ctx, &wire.MaintenanceCall{Operation: &wire.MaintenanceCall_GetClusterId{GetClusterId: true}}); err != nil || result.ClusterId != clusterID {
		return nil
	}
	return &call
}

// sendCall prefers the node of the call's entry site that routes its key. Every step of a restore is safe to repeat.
func (c *Cluster) sendCall(ctx context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
	if nodes := c.entryNodes[call.EntrySite]; len(nodes) > 0 {
		node := &nodes[(location.Position(call.Key)>>32)*uint64(len(nodes))>>32]
		if direct := node.Load(); direct != nil {
			if result, err := callDirectly(ctx, *direct, call); err == nil && result.Response.GetError().GetCode() != wire.ErrorCode_ERROR_CODE_SITE_ISOLATED {
				return result, nil
			}
			node.Store(nil)
		}
	}
	return c.Call(ctx, call)
}

// callDirectly gives a small write twice the time in which a node must answer, because the node at Cluster.Call can take the step instead.
func callDirectly(ctx context.Context, direct CallFunc, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
	if call.GetRequest().GetRead() == nil && call.SizeVT() <= maxSmallDocumentBytes {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*timeouts.Request)
		defer cancel()
	}
	return direct(ctx, call)
}
