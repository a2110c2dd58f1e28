package discovery

import (
	"math"
	"slices"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// maxNearbySites bounds the sites that a client is offered for failover, the local one included.
	maxNearbySites       = 16
	coordinateUnitsPerMs = 10
)

// ListNearbySites returns the local site and then the nearest others. It runs on the event loop.
func ListNearbySites(ring *overlay.Overlay) (sites []*protocol.Site) {
	for _, site := range slices.Concat([]*overlay.Site{ring.LocalSite()}, ring.NearestSites()) {
		if description := describeSite(site); len(description.Urls) > 0 {
			description.RttMs = float64(ring.EstimateRTT(ring.LocalSite(), site).Microseconds()) / 1000
			if sites = append(sites, description); len(sites) == maxNearbySites {
				break
			}
		}
	}
	return sites
}

// ListKnownSites returns every known site that takes clients. It runs on the event loop.
func ListKnownSites(ring *overlay.Overlay) (sites []*protocol.Site) {
	for _, site := range ring.KnownSites() {
		if description := describeSite(site); len(description.Urls) > 0 {
			sites = append(sites, description)
		}
	}
	return sites
}

func describeSite(site *overlay.Site) *protocol.Site {
	description := &protocol.Site{Name: site.Name(), FailureDomain: site.FailureDomain(), Urls: make([]string, 0, len(site.Nodes()))}
	nodeCount := 0
	for _, node := range site.Nodes() {
		if node.Draining || node.IsBypassed || node.ClientURL == "" {
			continue
		}
		if nodeCount++; !slices.Contains(description.Urls, node.ClientURL) {
			description.Urls = append(description.Urls, node.ClientURL)
		}
	}
	if nodeCount > len(description.Urls) {
		description.NodeCount = new(uint32(nodeCount))
	}
	if point := site.Coordinate(); point.Error < coordinate.MaxError {
		description.Coordinate = &protocol.Coordinate{Vector: make([]int32, len(point.Vector)), Height: uint32(convertToUnits(point.Height))}
		for index, component := range point.Vector {
			description.Coordinate.Vector[index] = convertToUnits(component)
		}
	}
	return description
}

func convertToUnits(milliseconds float32) int32 {
	return int32(math.Round(coordinateUnitsPerMs * float64(milliseconds)))
}
