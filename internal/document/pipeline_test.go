package document

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestEntryOfAnotherTermIsNotTakenForTheOwnersProposal(t *testing.T) {
	p := &pipeline{epoch: wire.EpochStart{Epoch: 2}, batches: []*batch{{index: 5}, {index: 6}}, proposedCount: 2}
	require.Same(t, p.batches[0], p.markApplied(&wire.Entry{Term: 2, Index: 5}))
	defer func() { require.Contains(t, recover(), "violates I2") }()
	p.markApplied(&wire.Entry{Term: 3, Index: 6})
}
