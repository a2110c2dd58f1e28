package fabricmetrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/network/overlay"
)

type metricList []prometheus.Metric

func (l *metricList) addMetric(kind prometheus.ValueType, name string, labels prometheus.Labels, value float64, help string) {
	*l = append(*l, prometheus.MustNewConstMetric(prometheus.NewDesc("bivane_"+name, help, nil, labels), kind, value))
}

func (l *metricList) addGauge(name string, value int, help string) {
	l.addMetric(prometheus.GaugeValue, name, nil, float64(value), help)
}

func (l *metricList) addCounter(name string, value uint64, help string) {
	l.addMetric(prometheus.CounterValue, name, nil, float64(value), help)
}

func (l *metricList) addFlag(name string, isSet bool, help string) {
	value := 0
	if isSet {
		value = 1
	}
	l.addGauge(name, value, help)
}

func (l *metricList) addSnapshotMetrics(s snapshot) {
	l.addReplicationMetrics(s)
	l.addRoutingMetrics(s)
	l.addMoveMetrics(s)
	l.addLinkMetrics(s)
	l.addArchiveMetrics(s.archive)
	l.addGauge("residency_short_labels", s.shortLabelCount, "Labels of this node that documents use, and with which too few failure domains take replicas.")
}

func (l *metricList) addArchiveMetrics(s archive.Statistics) {
	l.addGauge("archivers", s.ArchiverCount, "Nodes of the cluster that have archive_url. Without one, nothing is archived.")
	for residency, count := range s.ResidencyArchiverCounts {
		l.addMetric(prometheus.GaugeValue, "residency_archivers", prometheus.Labels{"residency": residency}, float64(count),
			"Nodes of the cluster that have the archive of a label, or the common one if that is empty. Without one, its documents are not archived.")
	}
	l.addGauge("archive_pending_documents", s.Pending.DocumentCount, "Documents of this node with changes that the archive lacks.")
	l.addMetric(prometheus.GaugeValue, "archive_oldest_unarchived_age_seconds", nil, s.Pending.MaxAge.Seconds(),
		"Age of the oldest change of this node's documents that the archive lacks.")
	l.addMetric(prometheus.GaugeValue, "archive_interval_seconds", nil, s.Interval.Seconds(), "The shortest archive_interval of the archivers.")
	l.addFlag("archive_down", s.IsDown, "1 while no archiver takes this node's uploads.")
	l.addGauge("archive_wrong_buckets", s.WrongBucketCount, "Buckets of this archiver that are not the ones with the archive.")
	l.addCounter("archive_gaps_total", s.GapCount, "Documents whose history lacks edits, because those left the disk before the archive had them.")
	l.addCounter("archive_stored_objects_total", s.StoredObjectCount, "Objects that this archiver has written.")
	l.addCounter("archive_stored_bytes_total", s.StoredBytes, "Compressed bytes that this archiver has written.")
	l.addCounter("archive_deleted_objects_total", s.DeletedObjectCount, "Expired objects that this archiver has deleted.")
	l.addCounter("archive_store_errors_total", s.StoreErrorCount, "Failed requests of this archiver to the object store.")
}

// addHealthMetrics adds gauges that count each split at one node, so that they add up over the cluster. A
// split without a reachable voter is counted at the reporter.
func (l *metricList) addHealthMetrics(s health) {
	cluster := s.cluster
	unreachableDocuments := int(cluster.GetUnreachableDocuments())
	unreachableSplits := unreachableDocuments + int(cluster.GetUnreachableHomeShards())
	l.addFlag("cluster_reporter", cluster != nil, "1 on the node that reports what the home shards register.")
	l.addGauge("splits", s.census.Splits+unreachableDocuments, "Splits of documents. Each is counted at one node.")
	l.addGauge("under_replicated_splits", s.census.UnderReplicatedSplits+unreachableSplits,
		"Splits and home shards with too few voters, or one that is down, lost, or not compared since its restart. Each is counted at one node.")
	l.addGauge("unavailable_splits", s.census.UnavailableSplits+unreachableSplits,
		"Splits and home shards without a quorum. Each is counted at one node.")
	l.addGauge("at_risk_splits", s.census.AtRiskGroups, "Splits and home shards that have no quorum if this node stops.")
	l.addGauge("blocked_replicas", s.census.BlockedReplicas, "Recovering replicas that wait for a voter that is down, or for their home shard.")
	l.addGauge("unreachable_documents", unreachableDocuments, "Documents without a reachable voter, counted at the reporter.")
	l.addGauge("lost_documents", int(cluster.GetLostDocuments()), "Documents whose voters were all removed, counted at the reporter.")
	l.addGauge("unavailable_home_shards", int(cluster.GetUnavailableHomeShards()), "Home shards without a quorum, counted at the reporter.")
	l.addGauge("over_replicated_splits", int(cluster.GetOverReplicatedSplits()), "Splits with too many voters, counted at the reporter.")
	l.addGauge("missing_failure_domains", max(0, int(cluster.GetTargetReplicas())-int(cluster.GetUsableFailureDomains())),
		"Further failure domains that a new document needs, counted at the reporter.")
}

func (l *metricList) addReplicationMetrics(s snapshot) {
	l.addGauge("owned_splits", s.Replication.OwnedGroups, "Loaded splits and home shards that this node owns.")
	l.addGauge("stored_replicas", s.Replication.StoredReplicas, "Replicas on the disk.")
	l.addGauge("loaded_replicas", s.Replication.LoadedReplicas, "Replicas in memory.")
	l.addGauge("recovering_replicas", s.Replication.RecoveringReplicas,
		"Replicas that have not heard from all other voters since the start.")
	l.addGauge("quarantined_replicas", s.Replication.QuarantinedReplicas, "Replicas with damaged data that await their repair.")
	l.addGauge("unregistered_replicas", s.Replication.UnregisteredReplicas,
		"Replicas that are kept but do not serve, because another document is registered with their ID.")
	l.addCounter("elections_total", s.Replication.Elections, "Elections that replicas of this node won.")
	l.addCounter("failovers_total", s.Failovers, "Splits that this node took over without a move.")
	l.addCounter("repairs_total", s.Repairs, "Replacements of replicas that this node completed as the owner.")
	l.addFlag("disk_stalled", s.isDiskStalled, "1 while a sync is overdue.")
	l.addFlag("bypassed", s.health.IsBypassed, "1 while the other nodes of the site serve in place of this one, whose network or disk is slow or unstable.")
	l.addFlag("draining", s.isDraining, "1 while an operator drains the node.")
	l.addFlag("full", s.isFull, "1 while the node refuses new replicas for lack of capacity.")
}

func (l *metricList) addRoutingMetrics(s snapshot) {
	for forwardCount, requestCount := range s.Routing.RequestsByForwards {
		l.addMetric(prometheus.CounterValue, "requests_total", prometheus.Labels{"forwards": strconv.Itoa(forwardCount)},
			float64(requestCount), "Answered requests, by the forwards of their last attempt.")
	}
	l.addCounter("request_timeouts_total", s.Routing.Timeouts, "Requests that no owner answered in time.")
	l.addCounter("redirects_total", s.Routing.Redirects, "Redirects that the router absorbed.")
	l.addCounter("lookups_total", s.Routing.Lookups, "Searches for a location record.")
	l.addGauge("pending_requests", s.Routing.PendingRequests, "Requests that wait for an owner's answer.")
	l.addGauge("sessions", s.Sessions, "Documents that clients of this node have open, counted for each client.")
	l.addCounter("reads_total", s.Cache.Reads, "Linearizable reads and opens that entered at this node.")
	l.addCounter("read_confirmations_total", s.Cache.Confirmations, "Requests to owners that the reads of this node's site have shared.")
	l.addCounter("cache_received_bytes_total", s.Cache.ReceivedBytes, "Content that other nodes have sent for reads.")
	l.addGauge("cache_bytes", s.Cache.SizeBytes, "Estimated memory of the cached content of documents.")
	l.addCounter("overlay_routes_total", s.overlay.RouteCount, "Overlay routes that started at this node.")
	l.addCounter("overlay_route_failures_total", s.overlay.RouteFailureCount, "Overlay routes that did not arrive.")
	l.addGauge("overlay_known_sites", s.overlay.KnownSiteCount, "Sites in the routing table and the site cache.")
	l.addMetric(prometheus.GaugeValue, "coordinate_error_ratio", nil, s.overlay.CoordinateError,
		"Moving average of the relative error of predicted RTTs.")
}

func (l *metricList) addMoveMetrics(s snapshot) {
	l.addCounter("moves_total", s.Moves, "Documents whose ownership moved to this node from another site.")
	l.addCounter("move_reversals_total", s.Reversals, "Moves that this node planned back toward a document's previous site.")
	l.addCounter("reconfigurations_total", s.Migration.CompletedMoves,
		"Changes of a split's replicas that this node completed, for moves and repairs.")
	l.addCounter("reconfiguration_failures_total", s.Migration.FailedMoves, "Changes of a split's replicas that were refused or abandoned.")
	l.addGauge("active_reconfigurations", s.Migration.ActiveMoves, "Changes of a split's replicas that are in progress.")
	l.addGauge("admission_queue_length", s.Migration.AdmissionQueueLength, "State transfers that wait for admission.")
	l.addCounter("transfer_sent_bytes_total", s.Migration.SentBytes, "Bytes of state transfers sent, without what was committed during them.")
	l.addCounter("transfer_received_bytes_total", s.Migration.ReceivedBytes, "Bytes of state transfers received, without what was committed during them.")
	l.addGauge("spill_percent", int(100*s.SpillShare), "Share of new clients and owners that the node leaves to neighbouring sites.")
}

func (l *metricList) addLinkMetrics(s snapshot) {
	for state, count := range map[string]int{
		"healthy": s.links.HealthyLinks, "overdue": s.links.OverdueLinks,
		"busy": s.links.BusyLinks, "suspected": s.links.SuspectedLinks, "disk_stalled": s.links.DiskStalledLinks,
	} {
		l.addMetric(prometheus.GaugeValue, "links", prometheus.Labels{"state": state}, float64(count),
			"Links to other nodes, by the peer's health.")
	}
	l.addCounter("link_suspicions_total", s.links.SuspicionCount, "Times that a peer became suspected.")
	l.addGauge("uplink_rate_bytes_per_second", s.links.UplinkBytesPerSecond, "Measured limit for large messages to other sites.")
	l.addCounter("link_dials_total", s.links.DialCount, "Connections dialled to other nodes.")
	l.addCounter("inter_site_sent_bytes_total", s.links.InterSiteBytes, "Bytes of frames sent to other sites.")
	l.addCounter("maintenance_sent_bytes_total", s.links.MaintenanceBytes,
		"Bytes sent to other sites that no request, move or repair caused.")
	l.addFlag("isolated", s.health.Fault == overlay.FaultIsolated, "1 while the node reaches no other failure domain.")
}
