package auth

import (
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

// ResolveResidency combines the token's claim with the label that a write has requested, which may be nil. It returns nil without either.
func (g *Grant) ResolveResidency(requested *string) (*wire.Residency, *protocol.Error) {
	claimed := g.claims.Residency
	if requested == nil && claimed == nil {
		return nil, nil
	} else if requested == nil {
		return &wire.Residency{Label: *claimed}, nil
	}
	if failure := protocol.ValidateLabel(*requested); failure != nil {
		return nil, failure
	}
	if claimed != nil && *claimed != *requested {
		return nil, protocol.NewError(protocol.CodeResidencyConflict, "residency is %q, and the token has %q", *requested, *claimed)
	}
	// A document keeps the label, which must not keep its request in memory.
	return &wire.Residency{Label: strings.Clone(*requested), IsRequired: true}, nil
}
