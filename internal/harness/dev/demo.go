package dev

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/web/demo"
)

// serveDemo serves the demo page from this process, so that it outlives any node.
func serveDemo(cluster *launcher.Cluster, layout *layout, port int) (*http.Server, error) {
	handler := demo.NewHandler(func(ctx context.Context) []demo.Site { return listDemoSites(ctx, cluster, layout) })
	server := &http.Server{Addr: "127.0.0.1:" + strconv.Itoa(port), Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	listener, err := net.Listen("tcp", server.Addr)
	if err != nil {
		return nil, fmt.Errorf("%w; choose other ports with --base-port", err)
	}
	// Serve returns when the server is closed.
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

// listDemoSites omits the nodes and sites that were removed from the cluster.
func listDemoSites(ctx context.Context, cluster *launcher.Cluster, layout *layout) (sites []demo.Site) {
	cluster.RefreshRemovals(ctx)
	for index, site := range layout.Sites {
		listed := demo.Site{Name: site.Name, Region: site.Region, Latitude: site.Latitude, Longitude: site.Longitude}
		for _, node := range cluster.SiteNodes(index) {
			if !node.IsRemoved() {
				listed.ClientURLs = append(listed.ClientURLs, node.ClientURL)
			}
		}
		if len(listed.ClientURLs) > 0 {
			sites = append(sites, listed)
		}
	}
	return sites
}
