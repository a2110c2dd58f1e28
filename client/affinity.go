package client

import (
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

// updateMainSession makes an editor the main session, unless there is one that has not ended.
func (c *Client) updateMainSession(opened *Session) {
	if opened.options.ReadOnly || c.config.DocumentID != "" || c.mainSession != nil && c.mainSession.err == nil {
		return
	}
	c.mainSession = opened
	if c.connection != nil && c.race == nil {
		c.seekNearerSite()
	}
}

// findDocumentNode returns the index in site.URLs of the main document's node, or -1 if there is no
// main document or no choice of nodes.
func (c *Client) findDocumentNode(site Site) int {
	documentID := c.config.DocumentID
	if c.mainSession != nil {
		documentID = c.mainSession.documentID
	}
	if documentID == "" || len(site.URLs) < 2 {
		return -1
	}
	return protocol.SelectNodeIndex(documentID, len(site.URLs))
}

// listDocumentCandidates returns the main document's node in the current site, unless it is the current node.
func (c *Client) listDocumentCandidates() []candidate {
	siteIndex := c.findSite(c.connection)
	if siteIndex < 0 {
		return nil
	}
	site := c.sites[siteIndex]
	index := c.findDocumentNode(site)
	if index < 0 || strings.TrimSuffix(site.URLs[index], "/") == c.connection.baseURL {
		return nil
	}
	return []candidate{{urls: site.URLs[index : index+1]}}
}
