package client

import (
	"slices"
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

// buildQuery returns the query of a handshake, which selects the lists in its Hello.
func (c *Client) buildQuery(renewsSiteMap bool) string {
	switch {
	case c.seedURLs == nil:
		return "sites=0"
	case renewsSiteMap || c.siteMap == nil:
		return "map=1"
	default:
		return ""
	}
}

// takeSiteMap moves the site map, if there is one, from hello to the Client. It runs without c.mutex.
func (c *Client) takeSiteMap(hello *protocol.Hello) {
	if hello.SiteMap != nil {
		c.mutex.Lock()
		defer c.unlock()
		c.siteMap, c.siteMapAt, hello.SiteMap = hello.SiteMap, readClock(), nil
	}
}

// convertSite drops the URLs without TLS if sourceURL has it, so that such a client never sends its tokens in the clear.
func convertSite(listed *protocol.Site, sourceURL string) Site {
	return Site{listed.Name, listed.FailureDomain, slices.DeleteFunc(slices.Clone(listed.Urls), func(url string) bool {
		return strings.HasPrefix(sourceURL, "https:") && !strings.HasPrefix(url, "https:")
	})}
}

// learnSites takes the sites from Hello. The preferred site stays first, unless a search has chosen that of conn.
func (c *Client) learnSites(conn *connection) {
	if c.seedURLs == nil || len(conn.hello.Sites) == 0 {
		return
	}
	var sites []Site
	if len(c.sites) > 0 && (c.home == nil || c.home.site != conn.hello.Site) {
		sites = append(sites, c.sites[0])
	}
	for _, listed := range conn.hello.Sites {
		switch site := convertSite(listed, conn.baseURL); {
		case len(site.URLs) == 0:
		case len(sites) > 0 && sites[0].Name == site.Name:
			sites[0] = site
		default:
			sites = append(sites, site)
		}
	}
	c.sites = mergeSites(sites, c.sites)
}

// mergeSites never shortens the known list, because a node that is still joining may list few sites.
func mergeSites(listed, known []Site) []Site {
	for _, site := range known {
		if len(listed) < len(known) && !slices.ContainsFunc(listed, func(other Site) bool { return other.Name == site.Name }) {
			listed = append(listed, site)
		}
	}
	return listed
}

// isBalanced reports whether another dial of the connection's URL may reach another node.
func (c *connection) isBalanced() bool {
	sites := c.hello.Sites
	return len(sites) > 0 && (int(sites[0].GetNodeCount()) > len(sites[0].Urls) || !slices.Contains(sites[0].Urls, c.baseURL))
}
