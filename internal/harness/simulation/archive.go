package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

const (
	// Every archiveSeedInterval-th seed has an archive, whose store loses, repeats and delays calls until the final check.
	archiveSeedInterval = 3
	archiveInterval     = 5 * time.Second
	// archiveTimeout follows the promised 30 s, and the uploads that were slow when the faults ended.
	archiveTimeout = archiveInterval + 30*time.Second + maxObjectDelay
	maxObjectDelay = 20 * time.Second
)

var objectFaults = world.ObjectFaults{Lost: 0.2, Unconfirmed: 0.2, Slow: 0.1, MaxDelay: maxObjectDelay}

// getArchiveConfig makes archivers of two nodes in three.
func (c *cluster) getArchiveConfig(node *world.Node) archive.Config {
	// A clone has the configuration of its original. It would otherwise end the archive if that is the only archiver.
	originalIndex := slices.IndexFunc(c.Nodes(), func(other *world.Node) bool { return other.Self.Name == node.Self.Name })
	if !c.config.hasArchive || originalIndex%3 == 1 {
		return archive.Config{}
	}
	return archive.Config{
		ResidencyStores: map[string]host.ObjectStore{residencyLabel: c.labelledObjects},
		Store:           c.Objects, Interval: archiveInterval, HistoryRetention: archive.DefaultHistoryRetention, DeletedRetention: archive.DefaultDeletedRetention,
	}
}

// checkArchive reads the store itself, because a request would make an owner upload what is pending.
func (c *cluster) checkArchive() {
	// The removal of the last archiver ends the archive, also if a replacement joins later.
	archivers := c.listNodes(func(node *world.Node) bool {
		return c.getArchiveConfig(node).Store != nil && !c.machines[node.Index].isRemoved && !strings.HasPrefix(node.Self.Site, replacementSitePrefix)
	})
	if len(archivers) == 0 || c.hasEnded() {
		return
	}
	first := c.listNodes((*world.Node).IsRunning)[0]
	if !first.Environment().ClusterVersion.IsFinalized() {
		return
	}
	c.Objects.Faults, c.labelledObjects.Faults = world.ObjectFaults{}, world.ObjectFaults{}
	clusterID := getFabric(first).Membership().ClusterID()
	for _, d := range c.documents {
		if d.residency == nil || slices.ContainsFunc(archivers, hasLabel) {
			c.waitUntil("not archived", archiveTimeout, func() error { return d.checkArchivedEdits(clusterID) })
		}
		d.checkArchiveResidency(clusterID)
	}
}

func (d *document) checkArchivedEdits(clusterID uint64) error {
	// What was replaced or deleted before the finalization is not archived.
	isComplete := !d.config.fabric.StartsUnfinalized
	if d.isDeleted() {
		if listing, err := history.ListDocument(d.getObjectStore(), clusterID, d.id); err != nil || isComplete && !listing.IsDeleted(history.Latest) {
			return fmt.Errorf("%s has no tombstone", d.id)
		}
		return nil
	}
	readPage := func(after, seq uint64) *wire.Response {
		head := &wire.HistoryHead{Seq: seq, AtSeq: &seq, HistoryId: location.GetHistoryID(d.group.Configuration())}
		return history.AnswerQuery(d.getObjectStore(), clusterID, d.id, &wire.HistoryQuery{Read: &wire.HistoryRead{After: after}, Head: head})
	}
	for after, lastSeq := uint64(0), d.group.Seq(); after < lastSeq; {
		endSeq := lastSeq
		if after == 0 && isComplete {
			endSeq = 1
		}
		response := readPage(after, endSeq)
		if response.Error != nil || isComplete && response.Page.Snapshot != nil {
			return fmt.Errorf("the archive lacks an edit of %s from seq %d to %d: %v", d.id, after+1, endSeq, response.Error)
		}
		after = max(after, response.Page.Snapshot.GetSeq())
		for _, edit := range response.Page.Edits {
			if after++; edit.Seq != after || d.group.FindSeq(edit.ClientId, edit.ClientSeq) != after {
				d.reportf("wrong archive", "seq %d of %s is not the committed edit", after, d.id)
			}
			d.counters["archive.edit"]++
		}
	}
	return nil
}
