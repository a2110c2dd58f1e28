package location

import "errors"

// ErrUnsatisfiable means that too few sites have the label of a new group, even if all are running.
var ErrUnsatisfiable = errors.New("the residency cannot be satisfied")

// Group is what the choice of nodes needs to know of a group, which may not exist yet.
type Group struct {
	Key string
	// Residency is the label that each node of a replica must have, or empty.
	Residency string
}
