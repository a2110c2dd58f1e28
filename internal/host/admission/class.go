package admission

// Class is a kind of work. The constants are in order of priority, which is the same for every resource.
type Class uint8

// The classes of work.
const (
	// Control is liveness, replication and commits. It finishes work that is already admitted.
	Control Class = iota
	// Edit is edits and their deliveries.
	Edit
	// Read is opens, reads, creations and new connections.
	Read
	// Repair restores lost replicas.
	Repair
	// Move brings a document nearer to its editors.
	Move
	// Background is backup, compaction, erasure and other upkeep.
	Background
	// ClassCount is the length of an array that a Class indexes.
	ClassCount
)

// String returns the name of the class in metrics and logs.
func (c Class) String() string {
	return [ClassCount]string{"control", "edit", "read", "repair", "move", "background"}[c]
}

// getCostFactor returns the inverse of the class's weight. Of a resource that is short, each class
// gets half as much as the class before it.
func (c Class) getCostFactor() int64 { return 1 << c }
