package client

import "github.com/bivane/fabric/client/protocol"

// CreateOption is an option of Create and CreateWithPrefix.
type CreateOption func(*protocol.Request)

// WithResidency keeps a new document at the nodes with label. If the document exists without that label, or the token
// has another, the error has the code "residency_conflict". An empty label has no effect.
func WithResidency(label string) CreateOption {
	return func(request *protocol.Request) { request.Residency = encodeResidency(label) }
}

func applyCreateOptions(request *protocol.Request, options []CreateOption) *protocol.Request {
	for _, apply := range options {
		apply(request)
	}
	return request
}

func encodeResidency(label string) *string {
	if label == "" {
		return nil
	}
	return &label
}
