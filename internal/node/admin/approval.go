package admin

import "github.com/bivane/fabric/internal/format/wire"

// CodeSignatureRequired is the code of an Error with a SignatureRequest.
const CodeSignatureRequired = "signature_required"

// SignatureRequest lists the entries of the cluster state that a command would write, and that an operator must sign first.
type SignatureRequest struct {
	ClusterID       uint64               `json:"cluster_id,omitempty,string"`
	UnsignedEntries []*wire.ClusterEntry `json:"unsigned_entries,omitempty"`
}

// Approval is the part of a command's body that answers a SignatureRequest.
type Approval struct {
	SignedEntries []*wire.ClusterEntry `json:"signed_entries,omitempty"`
}
