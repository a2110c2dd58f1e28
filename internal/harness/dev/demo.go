package dev

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/web/demo"
)

const (
	// demoDocumentPrefix starts the IDs that the page generates. Anybody can load the page, so it gets no other token.
	demoDocumentPrefix = "demo-"
	demoTokenLifetime  = time.Hour
	probeTimeout       = time.Second
)

// serveDemo serves the demo page from this process, so that it outlives any node.
func serveDemo(cluster *launcher.Cluster, layout *layout, port int) (*http.Server, error) {
	handler := demo.NewHandler(demoCluster{cluster, layout})
	server := &http.Server{Addr: "127.0.0.1:" + strconv.Itoa(port), Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	listener, err := net.Listen("tcp", server.Addr)
	if err != nil {
		return nil, fmt.Errorf("%w; choose other ports with --base-port", err)
	}
	// Serve returns when the server is closed.
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

// demoCluster implements demo.Cluster.
type demoCluster struct {
	cluster *launcher.Cluster
	layout  *layout
}

// ListSites omits the nodes and sites that were removed from the cluster.
func (d demoCluster) ListSites(ctx context.Context) (sites []demo.Site) {
	d.cluster.RefreshRemovals(ctx)
	for index, site := range d.layout.Sites {
		listed := demo.Site{Name: site.Name, Region: site.Region, Latitude: site.Latitude, Longitude: site.Longitude}
		for _, node := range d.cluster.SiteNodes(index) {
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

// IsNodeUp is false for a node that is dead, paused or isolated.
func (d demoCluster) IsNodeUp(ctx context.Context, name string) bool {
	nodes := d.cluster.Nodes()
	index := slices.IndexFunc(nodes, func(node *launcher.Node) bool { return node.Name == name })
	if index < 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodes[index].AdminURL+"/readyz?exclude=recovery&exclude=overload", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (d demoCluster) IssueToken(documentID string) (string, error) {
	key := d.cluster.TokenKey()
	if key == nil {
		return "", nil
	}
	if !strings.HasPrefix(documentID, demoDocumentPrefix) {
		return "", fmt.Errorf("with --tokens, the demo opens only documents whose ID starts with %q", demoDocumentPrefix)
	}
	claims := &auth.Claims{Document: &documentID, Permissions: []auth.Permission{auth.Write, auth.History}}
	claims.IssuedAt, claims.ExpiresAt = jwt.NewNumericDate(time.Now()), jwt.NewNumericDate(time.Now().Add(demoTokenLifetime))
	return auth.SignToken(key, claims)
}
