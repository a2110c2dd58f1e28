// Package checker verifies what the clients of a document sent and received against the promises.
//
// It checks online and keeps 16 bytes per edit. The order of calls is the history's clock: record
// a request before it is sent, and a response after it has arrived. Because the server names the
// seq of every operation, linearizability needs no search: an append must get a seq above, and a
// read a seq at least as high as, every seq that was observed before the request began.
//
// A Document and the values that it returns are not safe for concurrent use. Different documents
// are independent.
package checker

import "fmt"

// Kind classifies a violation. The values are keys of the bench's report.
type Kind string

// The kinds of violation.
const (
	LostEdit        Kind = "lost_edit"
	DuplicateEdit   Kind = "duplicate_edit"
	PhantomEdit     Kind = "phantom_edit"
	Order           Kind = "order"
	StaleRead       Kind = "stale_read"
	WentBackward    Kind = "went_backward"
	TwoOwners       Kind = "two_owners"
	SingleDomainAck Kind = "single_domain_ack"
	RoutingLoop     Kind = "routing_loop"
	HopLimit        Kind = "hop_limit"
	MissedDelivery  Kind = "missed_delivery"
	SlowRecovery    Kind = "slow_recovery"
)

// Kinds lists every Kind.
var Kinds = []Kind{
	LostEdit, DuplicateEdit, PhantomEdit, Order, StaleRead, WentBackward,
	TwoOwners, SingleDomainAck, RoutingLoop, HopLimit, MissedDelivery, SlowRecovery,
}

// Violation is one broken promise.
type Violation struct {
	Kind     Kind   `json:"kind"`
	Document string `json:"document"`
	Detail   string `json:"detail"`
}

// Error implements error.
func (v Violation) Error() string {
	return fmt.Sprintf("%s in document %q: %s", v.Kind, v.Document, v.Detail)
}

// Checker is the configuration that documents share.
type Checker struct {
	// FailureDomains maps each site name to its failure domain.
	FailureDomains map[string]string
	// Report receives each violation, during the call that reveals it.
	Report func(Violation)
}

// Edit is an edit as a read or a subscription returns it.
type Edit struct {
	Seq       uint64
	ClientID  string
	ClientSeq uint64
	Data      []byte
}

// Ack is the acknowledgement of one edit.
type Ack struct {
	ClientSeq, Seq, Epoch uint64
	Owner                 string
	StoredAt              []string
}

// Head is a document's state as a linearizable read reports it. The zero Head is "not found".
type Head struct {
	Seq, Epoch uint64
	Owner      string
}
