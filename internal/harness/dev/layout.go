package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/launcher"
)

const (
	// MaxNodeCount bounds the processes of a development cluster.
	MaxNodeCount   = 4000
	layoutFileName = "layout.json"
)

// layout is the set of nodes that a directory holds data for.
type layout struct {
	Sites        []geography.Site `json:"sites"`
	NodesPerSite int              `json:"nodes_per_site"`
}

func (l *layout) buildMap() *geography.Map { return geography.NewMap(l.Sites) }

func (l *layout) countNodePorts() int { return len(l.Sites) * l.NodesPerSite * launcher.PortsPerNode }

// resolveLayout applies options to the layout that the directory was last run with.
func resolveLayout(options Options) (*layout, error) {
	previous, err := readLayout(filepath.Join(options.Directory, layoutFileName))
	if err != nil {
		return nil, err
	}
	next := &layout{Sites: previous.Sites, NodesPerSite: cmp.Or(options.NodesPerSite, previous.NodesPerSite, 1)}
	if next.Sites == nil || options.SiteCount != 0 || options.SitesFile != "" {
		world, err := selectSites(options)
		if err != nil {
			return nil, err
		}
		next.Sites = world.Sites
	}
	if nodeCount := len(next.Sites) * next.NodesPerSite; nodeCount > MaxNodeCount {
		return nil, fmt.Errorf("%d nodes exceed the limit of %d", nodeCount, MaxNodeCount)
	}
	if err := next.checkIncludes(previous); err != nil {
		return nil, fmt.Errorf("%s holds a cluster with %w; omit --sites, --sites-file and --nodes-per-site, or use another --dir",
			options.Directory, err)
	}
	return next, nil
}

func readLayout(path string) (*layout, error) {
	stored := &layout{}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, stored); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return stored, nil
}

func selectSites(options Options) (*geography.Map, error) {
	world, err := geography.Load(options.SitesFile, "")
	if err != nil || options.SitesFile != "" && options.SiteCount == 0 {
		return world, err
	}
	return world.SelectDevelopmentSites(cmp.Or(options.SiteCount, geography.DefaultDevelopmentSiteCount))
}

// checkIncludes refuses to leave out a node, whose replicas the others would wait for.
func (l *layout) checkIncludes(previous *layout) error {
	if l.NodesPerSite < previous.NodesPerSite {
		return fmt.Errorf("%d nodes per site", previous.NodesPerSite)
	}
	for _, site := range previous.Sites {
		if !slices.ContainsFunc(l.Sites, func(other geography.Site) bool {
			return other.Name == site.Name && other.FailureDomain == site.FailureDomain
		}) {
			return fmt.Errorf("%d sites, among them %s in failure domain %s", len(previous.Sites), site.Name, site.FailureDomain)
		}
	}
	return nil
}
