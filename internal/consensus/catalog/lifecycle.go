package catalog

import "github.com/bivane/fabric/internal/format/disk"

// Lifecycle is the stage of a node's replica of a group. Each stage has a table of the store.
//
//	Dormant ──▶ Active ──▶ Forwarding
//	             │  ▲          ▲
//	             │  ▼          │
//	             │ Unregistered│
//	             ▼  ▼          │
//	           Quarantined ────┘
//
// A key has at most one Active replica or Forwarding pointer, and any number of replicas in the other stages.
type Lifecycle disk.Table

const (
	// Dormant is a replica of a new group that the arbiter has not chosen yet (I6). It has no data.
	Dormant = Lifecycle(disk.TableDormant)
	// Active is a replica that takes part in its group, whether it is loaded or not.
	Active = Lifecycle(disk.TableReplicaState)
	// Quarantined is a replica with damaged data that its group has yet to replace.
	Quarantined = Lifecycle(disk.TableQuarantined)
	// Unregistered is a replica whose home shard does not register its history.
	Unregistered = Lifecycle(disk.TableUnregistered)
	// Forwarding is a replica that has been removed. Only a pointer to its group remains.
	Forwarding = Lifecycle(disk.TableForwarding)
)

// Table returns the table of the store that holds the entries in this stage.
func (l Lifecycle) Table() disk.Table { return disk.Table(l) }
