package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestGapIsRetryableOnlyUntilTheClientResends(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editor := c.openSession(5, service.OpenOptions{Editor: true})
	isolation := c.Isolate(c.Nodes()[:sitesPerArea*nodesPerSite]...)
	require.True(t, c.appendInSession(editor, newAppend(3, "")).Error.IsRetryable())
	isolation.Heal()
	c.RunFor(2 * service.RequestTimeout)
	require.Equal(t, []string{"first"}, c.readEdits(5, 0))

	require.True(t, c.appendInSession(editor, newAppend(4, "")).Error.IsRetryable(), "the client may have sent this before it saw the error")
	failure := c.appendInSession(editor, newAppend(3, "", "")).Error
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, failure.GetCode())
	require.EqualValues(t, 2, failure.NextClientSeq)
}
