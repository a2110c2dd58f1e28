package world

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Signer implements host.Signer with a hash, which is deterministic and cheap. It catches a missing signature, another signer's,
// and one of another message.
type Signer struct {
	Self        *wire.Node
	Certificate host.Certificate
	// LacksAuthorityKey makes the node refuse an operator's command until SignAsAuthority has signed it, as in production.
	LacksAuthorityKey bool
}

// SignAsAuthority returns an operator's signature.
func SignAsAuthority(message []byte) *wire.Signature { return newSignature(nil, message) }

func newSignature(certificates, message []byte) *wire.Signature {
	sum := sha256.Sum256(slices.Concat(certificates, message))
	return &wire.Signature{Certificates: certificates, Value: sum[:8]}
}

// GetCertificate implements host.Signer.
func (s Signer) GetCertificate() host.Certificate { return s.Certificate }

// SignAsNode implements host.Signer.
func (s Signer) SignAsNode(message []byte) *wire.Signature {
	return newSignature([]byte(s.Self.Site+"/"+s.Self.Name), message)
}

// SignAsOperator implements host.Signer.
func (s Signer) SignAsOperator(message []byte) *wire.Signature {
	if s.LacksAuthorityKey {
		return nil
	}
	return SignAsAuthority(message)
}

// Verify implements host.Signer.
func (Signer) Verify(message []byte, signature *wire.Signature) (site, node string, isValid bool) {
	site, node, _ = strings.Cut(string(signature.GetCertificates()), "/")
	return site, node, bytes.Equal(signature.GetValue(), newSignature(signature.GetCertificates(), message).Value)
}
