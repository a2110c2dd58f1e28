package catalog

import "github.com/bivane/fabric/internal/format/wire"

func (c *Catalog) checkLabel(stored *wire.Configuration) {
	if !c.env.SatisfiesResidency(stored.Residency) {
		c.missingLabel = stored.Residency
	}
}

// GetMissingLabel returns a label that the node lacks although it started with a replica of that residency, or "".
func (c *Catalog) GetMissingLabel() string { return c.missingLabel }
