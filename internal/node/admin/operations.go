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
	// PathFinalize takes no body, and answers with a wire.Finalization.
	PathFinalize = "/v1/upgrade/finalize"
)

// Target names either a site or a node.
type Target struct {
	Site string `json:"site,omitempty"`
	Node string `json:"node,omitempty"`
}

// DrainRequest is the body of PathDrain.
type DrainRequest struct {
	Target
	// Cancel clears the draining flag.
	Cancel bool `json:"cancel"`
}

// RemoveRequest is the body of PathRemove.
type RemoveRequest struct {
	Target
	// Mode is an operations.RemovalMode.
	Mode string `json:"mode"`
}
