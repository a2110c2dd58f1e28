package node

import (
	"context"
	"fmt"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

// openArchive does not contact the store, because a node serves while that is down.
func (n *node) openArchive(context.Context) (err error) {
	n.archive = archive.Config{Interval: n.config.ArchiveInterval, HistoryRetention: n.config.HistoryRetention, DeletedRetention: n.config.DeletedRetention}
	if n.config.ArchiveURL != "" {
		if n.archive.Store, err = objectstore.Open(n.storeCtx, n.config.ArchiveURL); err != nil {
			return fmt.Errorf("archive_url: %w", err)
		}
	}
	if n.archive.ResidencyStores, err = n.config.OpenResidencyStores(n.storeCtx); err != nil {
		return fmt.Errorf("residency_archive_urls: %w", err)
	}
	return nil
}
