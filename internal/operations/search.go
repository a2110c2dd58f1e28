package operations

import (
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

// maxSearchResults bounds a search. Nodes return one more ID, which shows that more exist.
const maxSearchResults = 20

// SearchDocuments returns the first IDs with prefix among the documents that have a reachable replica.
func (m *Manager) SearchDocuments(prefix string, done func(*wire.DocumentList)) {
	m.Overlay.CrawlSites(func(sites, _ []*overlay.Site) {
		var documentIDs []string
		host.RunForEach(sites, func(site *overlay.Site, finish func()) {
			m.querySite(site, &wire.StatusQuery{WholeSite: true, DocumentPrefix: &prefix}, func(status *wire.SiteStatus) {
				documentIDs = mergeDocumentIDs(documentIDs, status.DocumentIds)
				finish()
			})
		}, func() {
			done(&wire.DocumentList{
				DocumentIds: documentIDs[:min(len(documentIDs), maxSearchResults)], More: len(documentIDs) > maxSearchResults,
			})
		})
	})
}

func (m *Manager) scanDocumentIDs(prefix string) (documentIDs []string) {
	keyPrefix := location.DocumentKey(prefix)
	m.Engine.Catalog().ScanStates(keyPrefix, func(key string, state *wire.ReplicaState) bool {
		if !strings.HasPrefix(key, keyPrefix) {
			return false
		}
		if !state.Record.Configuration.Deleted {
			documentIDs = append(documentIDs, location.DocumentID(key))
		}
		return len(documentIDs) <= maxSearchResults
	})
	return documentIDs
}

func mergeDocumentIDs(a, b []string) []string {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	return merged[:min(len(merged), maxSearchResults+1)]
}
