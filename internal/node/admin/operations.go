package admin

// Paths of the fabric-wide endpoints. Their replies are messages of operations.proto.
const (
	PathStatus    = "/v1/status"
	PathDocuments = "/v1/documents"
	PathLocation  = "/v1/location"
	PathDrain     = "/v1/drain"
	PathRemove    = "/v1/remove"
	// PathSafeToStop answers with a wire.StopCheck.
	PathSafeToStop = "/v1/safe-to-stop"
	// PathFinalize answers with a wire.Finalization. Its body, like that of PathEndorse, is empty or an Approval.
	PathFinalize           = "/v1/upgrade/finalize"
	PathEndorse            = "/v1/certificates/endorse"
	PathRevokeCertificates = "/v1/certificates/revoke"
)

// Target names either a site or a node.
type Target struct {
	Site string `json:"site,omitempty"`
	Node string `json:"node,omitempty"`
}

// DrainRequest is the body of PathDrain.
type DrainRequest struct {
	Approval
	Target
	// Cancel clears the draining flag.
	Cancel bool `json:"cancel"`
}

// RemoveRequest is the body of PathRemove.
type RemoveRequest struct {
	Approval
	Target
	// Mode is an operations.RemovalMode.
	Mode string `json:"mode"`
}

// RevokeRequest is the body of PathRevokeCertificates.
type RevokeRequest struct {
	Approval
	Node string `json:"node"`
	// KeptCertificate is empty or a result of signing.EncodeKeptCertificate.
	KeptCertificate []byte `json:"kept_certificate,omitempty"`
	// Force accepts a name that has never started.
	Force bool `json:"force,omitempty"`
}
