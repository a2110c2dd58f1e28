package host

import "github.com/bivane/fabric/internal/format/wire"

// Signer makes and checks the signatures of cluster entries.
type Signer interface {
	// GetCertificate describes the node's own.
	GetCertificate() Certificate
	// SignAsNode signs with the key of the node's certificate.
	SignAsNode(message []byte) *wire.Signature
	// SignAsOperator signs with the key of an authority. Only emulated and simulated nodes have one, and the others return nil.
	SignAsOperator(message []byte) *wire.Signature
	// Verify reports whether signature is valid for message. It returns the names in the signer's certificate, which are empty for an operator.
	Verify(message []byte, signature *wire.Signature) (site, node string, isValid bool)
}

// Certificate tells one certificate of a node from its others.
type Certificate struct {
	// NotBefore is a Unix time.
	NotBefore int64
	// KeyHash is the SHA-256 of the public key.
	KeyHash [32]byte
}
