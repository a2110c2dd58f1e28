package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestAppendsBehindAGapFailTogether(t *testing.T) {
	const appendCount = 150
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editor, failureCount := c.openSession(5, service.OpenOptions{Editor: true}), 0
	editor.node.Do(func() {
		for index := range uint64(appendCount) {
			editor.Append(newAppend(3+index, ""), func(response *wire.Response) {
				require.EqualValues(t, 2, response.Error.GetNextClientSeq())
				failureCount++
			})
		}
	})
	c.RunFor(3 * farRTT)
	require.Equal(t, appendCount, failureCount)
}

func TestDeferredAppendKeepsItsDeadline(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editor := c.openSession(5, service.OpenOptions{Editor: true})
	heal := c.Isolate(c.Nodes()[:sitesPerArea*nodesPerSite]...).Heal
	var response *wire.Response
	editor.node.Do(func() {
		editor.Append(newAppend(2, ""), func(first *wire.Response) {
			require.Nil(t, first.Error)
			c.AfterFunc(3*nearRTT, func() { c.Isolate(c.Nodes()[:sitesPerArea*nodesPerSite]...) })
		})
		editor.Append(newAppend(4, ""), func(second *wire.Response) { response = second })
	})
	c.AfterFunc(2*farRTT, heal)
	require.True(t, c.RunUntil(service.RequestTimeout+nearRTT, func() bool { return response != nil }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())
}
