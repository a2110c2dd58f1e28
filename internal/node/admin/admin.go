// Package admin defines the JSON API of a node's admin port, and a client for it.
package admin

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// Paths of the admin port.
const (
	PathHealth       = "/healthz"
	PathReady        = "/readyz"
	PathRouting      = PathReady + "?exclude=recovery&exclude=overload"
	PathInitialize   = "/v1/init"
	PathStatistics   = "/v1/statistics"
	PathReloadFaults = "/v1/emulation/reload-faults"
)

// Statistics is the state of a node and the counters of its current boot.
type Statistics struct {
	Node       string `json:"node"`
	PID        int    `json:"pid"`
	BootID     uint64 `json:"boot_id,string"`
	IsJoined   bool   `json:"joined"`
	KnownSites int    `json:"known_sites"`
	SyncCount  uint64 `json:"sync_count"`
	// SyncMicroseconds is a histogram without its empty buckets.
	SyncMicroseconds []Bucket         `json:"sync_microseconds"`
	InterSiteBytes   uint64           `json:"inter_site_bytes"`
	MaintenanceBytes uint64           `json:"maintenance_bytes"`
	Coordinate       *wire.Coordinate `json:"coordinate"`
	RemovedSites     []string         `json:"removed_sites,omitempty"`
	RemovedNodes     []string         `json:"removed_nodes,omitempty"`
	// These equal the metrics of the same names, whose scrape would make one node audit the cluster.
	StoredReplicas int    `json:"stored_replicas"`
	LoadedReplicas int    `json:"loaded_replicas"`
	Repairs        uint64 `json:"repairs"`
	// MaxAdminConnections is the number of open connections at which the admin port closes new ones.
	MaxAdminConnections int `json:"max_admin_connections"`
}

// Bucket counts the samples that round to Value.
type Bucket struct {
	Value int64 `json:"value"`
	Count int64 `json:"count"`
}

// ParameterRingComplete in the query of PathInitialize skips the wait for nodes that are still joining.
const ParameterRingComplete = "ring_complete"

// Initialization is the reply of PathInitialize.
type Initialization struct {
	// Existed is true if the node already belonged to a cluster.
	Existed bool `json:"existed"`
}

// OwnershipEvent records that a node became the owner of a document.
type OwnershipEvent struct {
	Time         time.Time `json:"time"`
	DocumentID   string    `json:"document_id"`
	Epoch        uint64    `json:"epoch"`
	Site         string    `json:"site"`
	PreviousSite string    `json:"previous_site"`
	Cause        string    `json:"cause"`
	// HandoverSite is the target of a move for which PreviousSite had already given up its vote.
	HandoverSite string `json:"handover_site,omitempty"`
	// ReplicaSites are those of the document's members.
	ReplicaSites []string `json:"replica_sites"`
}
