package client

import (
	"encoding/json"
	"fmt"
	"time"
)

// maxSiteHintAge lets a client that is never connected for long still find a new site.
const maxSiteHintAge = 7 * 24 * time.Hour

// siteHint is the content of Config.SiteHint.
type siteHint struct {
	Site         Site
	NetworkID    uint32
	RTT, Jitter  time.Duration
	SearchedAt   time.Time
	IsIncomplete bool
}

// SiteHint returns the value for a later Config.SiteHint. It is nil until the Client has found its nearest site.
func (c *Client) SiteHint() []byte {
	c.mutex.Lock()
	defer c.unlock()
	if c.home == nil || len(c.sites) == 0 || c.sites[0].Name != c.home.site {
		return nil
	}
	encoded, _ := json.Marshal(siteHint{c.sites[0], c.home.networkID, c.home.rtt, c.home.jitter, c.home.searchedAt, c.incompleteCount > 0})
	return encoded
}

func (c *Client) initializeLocator() error {
	c.located = make(chan struct{})
	if len(c.config.SiteHint) == 0 || len(c.seedURLs) == 0 {
		return nil
	}
	var hint siteHint
	if err := json.Unmarshal(c.config.SiteHint, &hint); err != nil {
		return fmt.Errorf("Config.SiteHint is not a result of Client.SiteHint: %w", err)
	}
	if time.Since(hint.SearchedAt) < maxSiteHintAge && len(hint.Site.URLs) > 0 {
		c.sites = []Site{hint.Site}
		c.setHome(location{
			site: hint.Site.Name, networkID: hint.NetworkID, measurement: measurement{rtt: hint.RTT, jitter: hint.Jitter},
			searchedAt: hint.SearchedAt,
		}, hint.IsIncomplete)
	}
	return nil
}
