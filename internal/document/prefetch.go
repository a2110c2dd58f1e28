package document

import "github.com/bivane/fabric/internal/format/prefetch"

// Prefetch implements replication.Prefetcher.
func (s *Split) Prefetch() { prefetch.Object(s) }

// PrefetchReferences implements replication.Prefetcher.
func (s *Split) PrefetchReferences() {
	prefetch.Object(s.pipeline)
	for _, author := range s.clients.inlineActive {
		prefetch.Object(author)
	}
}
