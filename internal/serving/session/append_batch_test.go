package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestOnlyTheFirstOfMergedAppendsHasCreatedTheDocument(t *testing.T) {
	response := &wire.Response{Created: true, Acks: []*wire.Ack{{FirstSeq: 1, Count: 2}}}
	require.True(t, splitResponse(response, 1).Created)
	require.False(t, splitResponse(response, 1).Created)
}
