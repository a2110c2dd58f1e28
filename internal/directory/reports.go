package directory

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

const (
	// reportKeyPrefix and a node's name name the cluster entry for the revivals after which it has claimed its documents.
	reportKeyPrefix = "reregistered/"
	// ledgerPrefix and an entry's key name a value of reporter.ledger in disk.TableNode.
	ledgerPrefix = "revival-ledger/"
	// voidKeyPrefix and a home shard's key name an entry of reporter.ledger.
	voidKeyPrefix = "void/"
	// scanDelay lets one scan of the store serve the home shards that a command revives together.
	scanDelay = 500 * time.Millisecond
)

// reporter compares the node's replicas with each revived home shard, first when it learns of the revival and again when
// that is complete, and reports the first comparison in the cluster state.
//
// The disk is void for a shard if it lacks a revival for which its node has reported, on another disk. Clients may have
// created or deleted its IDs since, so it claims nothing. It also takes no new replica, because it would not claim that after a further
// revival. The comparison ends the state: what remains in the catalog is then registered.
type reporter struct {
	*Directory
	// ledger has what this disk itself has done, whereas the cluster state has what any disk of the node has done:
	//  - each revival entry, as it was at the start of the last finished comparison;
	//  - the version of the last report that the disk has made or accounted for;
	//  - a void entry for each shard that is void.
	ledger map[string]*wire.ClusterEntry
	// started has each revival entry as it was at the start of this boot's last comparison.
	started   map[string]*wire.ClusterEntry
	reportKey string
	scanTimer *host.Timer
	// onProgress follows a change that may let replicas recover.
	onProgress func()
}

// FollowRevivals starts the node's duties after each revival of a home shard, also one that happened while it was down.
// onProgress runs when a read that ReadHomeShardBatch has refused may succeed.
func (d *Directory) FollowRevivals(onProgress func()) {
	r := d.reporter
	r.onProgress, r.scanTimer = onProgress, d.env.Clock.NewTimer(r.startComparisons)
	start, end := makeLedgerBounds(ledgerPrefix)
	d.env.Disk.Scan(start, end, func(_, value []byte) bool {
		entry := disk.Decode[wire.ClusterEntry](value)
		r.ledger[entry.Key] = entry
		return true
	})
	if revivals := r.listRevivals(); len(revivals) > 0 {
		if len(r.ledger) == 0 {
			r.migrateLedger(revivals)
		}
		r.reviewRevivals(0)
	}
	d.links.SubscribeState(func(changed []*wire.ClusterEntry) {
		d.removeSupersededShards(changed)
		for _, entry := range changed {
			if strings.HasPrefix(entry.Key, RevivalKeyPrefix) || entry.Key == r.reportKey {
				r.reviewRevivals(scanDelay)
				return
			}
		}
	})
}

func makeLedgerBounds(prefix string) (start, end []byte) {
	return disk.TableNode.Key(prefix), disk.TableNode.Key(prefix + "\xff")
}

// migrateLedger is for a disk of an earlier release, whose stored report counts as its own.
func (r *reporter) migrateLedger(revivals []*wire.ClusterEntry) {
	report := r.links.State().GetEntry(r.reportKey)
	r.storeEntry(&wire.ClusterEntry{Key: r.reportKey, Version: report.GetVersion()})
	if r.ListUnreported([]*wire.Node{r.env.Self}) == nil {
		for _, revival := range revivals {
			r.storeEntry(revival)
		}
	}
	// Release 0.3.0 numbered its boots here. After a rollback it keeps the replicas whose boots it cannot find.
	r.env.Disk.DeleteRange(makeLedgerBounds("revival-boot/"))
	r.env.Disk.DeleteRange(makeLedgerBounds("revival-prior/"))
}

func (r *reporter) storeEntry(entry *wire.ClusterEntry) {
	r.ledger[entry.Key] = entry
	r.env.Disk.Set(disk.TableNode.Key(ledgerPrefix+entry.Key), disk.Encode(entry))
}

func (d *Directory) listRevivals() []*wire.ClusterEntry {
	return d.links.State().ListEntries(RevivalKeyPrefix)
}

func getShardKey(revival *wire.ClusterEntry) string { return revival.Key[len(RevivalKeyPrefix):] }

// hasCompared reports whether the disk has finished a comparison since revival, which may be nil.
func (r *reporter) hasCompared(revival *wire.ClusterEntry) bool {
	compared := r.ledger[revival.GetKey()]
	return revival == nil || compared != nil && compared.Version >= revival.Version
}

// reviewRevivals runs in the turn that stores a change of the revivals or of the node's report, so no crash separates the two.
func (r *reporter) reviewRevivals(delay time.Duration) {
	revivals, reportedVersion := r.listRevivals(), r.links.State().GetEntry(r.reportKey).GetVersion()
	// A report does not say which shards it covers, so that of another disk counts for all.
	hasForeignReport := reportedVersion > r.ledger[r.reportKey].GetVersion()
	for _, revival := range revivals {
		voidKey := voidKeyPrefix + getShardKey(revival)
		if !r.hasCompared(revival) && (hasForeignReport || !IsRevivalIncomplete(revival)) && r.ledger[voidKey] == nil {
			r.storeEntry(&wire.ClusterEntry{Key: voidKey})
		}
	}
	// The report may have arrived ahead of a revival that it covers.
	if hasForeignReport && r.newReport(revivals).Version >= reportedVersion {
		r.storeEntry(&wire.ClusterEntry{Key: r.reportKey, Version: reportedVersion})
	} else if r.ledger[r.reportKey] == nil {
		r.storeEntry(&wire.ClusterEntry{Key: r.reportKey})
	}
	r.scanTimer.RunWithin(delay)
}

// IsVoid reports whether the disk is void for the home shard of the document with key.
func (d *Directory) IsVoid(key string) bool {
	return len(d.reporter.ledger) > 0 && !location.IsShardKey(key) && d.reporter.ledger[voidKeyPrefix+location.HomeShardKey(key)] != nil
}

// CheckOwnReport refuses a change to the history of the document with key, until the node has compared its replicas with
// the revived home shard. The replica may belong to a group that is not the registered one.
func (d *Directory) CheckOwnReport(key string) *wire.Error {
	if location.IsShardKey(key) || d.reporter.hasCompared(d.findRevival(key)) {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"node %q has not registered its documents since a home shard was revived", d.env.Self.Name)
}

func (r *reporter) startComparisons() {
	due := map[string]*wire.ClusterEntry{}
	var shardKeys []string
	for _, revival := range r.listRevivals() {
		if clusterstate.CompareEntries(revival, r.ledger[revival.Key]) > 0 && clusterstate.CompareEntries(revival, r.started[revival.Key]) > 0 {
			r.started[revival.Key], due[getShardKey(revival)], shardKeys = revival, revival, append(shardKeys, getShardKey(revival))
		}
	}
	if len(due) == 0 {
		r.announceReport()
		return
	}
	r.scanStoredKeys(func(key string) {
		if due[location.HomeShardKey(key)] != nil {
			r.RequestComparison(key)
		}
	}, func() {
		// Each shard finishes by itself, so one without a quorum leaves no other void.
		for _, shardKey := range shardKeys {
			r.awaitComparisons(shardKey, func() { r.finishComparison(due[shardKey]) })
		}
	})
}

func (r *reporter) finishComparison(revival *wire.ClusterEntry) {
	if clusterstate.CompareEntries(revival, r.ledger[revival.Key]) > 0 {
		r.storeEntry(revival)
	}
	if voidKey := voidKeyPrefix + getShardKey(revival); r.ledger[voidKey] != nil && r.hasCompared(r.findRevival(getShardKey(revival))) {
		delete(r.ledger, voidKey)
		r.env.Disk.Delete(disk.TableNode.Key(ledgerPrefix + voidKey))
	}
	// The shards of one scan finish at about the same time.
	r.scanTimer.RunWithin(time.Millisecond)
}

// announceReport waits for a sync, because a disk that lacked its own report would count as void.
func (r *reporter) announceReport() {
	r.onProgress()
	revivals := r.listRevivals()
	for _, revival := range revivals {
		if !r.hasCompared(revival) {
			return
		}
	}
	if report := r.newReport(revivals); clusterstate.CompareEntries(report, r.links.State().GetEntry(r.reportKey)) > 0 {
		r.storeEntry(&wire.ClusterEntry{Key: r.reportKey, Version: report.Version})
		r.links.State().MergeAfterSync(report)
	}
}

// newReport returns this node's report for revivals. Its version grows with each revival, and its value identifies them all.
func (r *reporter) newReport(revivals []*wire.ClusterEntry) *wire.ClusterEntry {
	report, digest := &wire.ClusterEntry{Key: r.reportKey}, xxhash.New()
	for _, revival := range revivals {
		report.Version += revival.Version + 1
		_, _ = fmt.Fprintln(digest, revival.Key, revival.Version) // A hash does not fail.
	}
	report.Value = binary.BigEndian.AppendUint64(nil, digest.Sum64())
	return report
}

// ListUnreported returns those of nodes that have not reported for the revivals of which this node knows.
func (d *Directory) ListUnreported(nodes []*wire.Node) (unreported []*wire.Node) {
	expected := string(d.reporter.newReport(d.listRevivals()).Value)
	for _, node := range nodes {
		if string(d.links.State().GetEntry(reportKeyPrefix+node.Name).GetValue()) != expected {
			unreported = append(unreported, node)
		}
	}
	return unreported
}
