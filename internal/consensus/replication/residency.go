package replication

import "github.com/bivane/fabric/internal/format/location"

// Group returns the key and the residency of the replica's group.
func (r *Replica) Group() location.Group {
	return location.Group{Key: r.Key(), Residency: r.Configuration().Residency}
}
