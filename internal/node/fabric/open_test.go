package fabric_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestEditDoesNotWaitForEarlierOpens(t *testing.T) {
	const openCount = 1500
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	node := c.getSiteNodes(0)[0]
	var viewers []*recorder
	var response *wire.Response
	node.Do(func() {
		open := getFabric(node).Service().Open
		for number := range openCount {
			viewers = append(viewers, &recorder{})
			open(service.OpenOptions{DocumentID: strconv.Itoa(number)}, viewers[number])
		}
		editor := open(service.OpenOptions{DocumentID: documentID, Editor: true}, &recorder{})
		editor.Append(newAppend(2, "next"), func(result *wire.Response) { response = result })
		editor.Close()
	})
	require.True(t, c.RunUntil(service.RequestTimeout, func() bool { return response != nil }))
	require.Nil(t, response.Error)
	require.Nil(t, viewers[0].failure)

	c.RunFor(2 * service.RequestTimeout)
	for _, viewer := range viewers {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, viewer.failure.GetCode())
	}
}

func TestWaitBehindOtherOpensCountsTowardRequestTimeout(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	for _, holder := range c.listHolders() {
		holder.Pause()
	}
	node := c.getSiteNodes(5)[0]
	var last *recorder
	var response *wire.Response
	node.Do(func() {
		for range 3500 {
			last = &recorder{}
			last.Session = getFabric(node).Service().Open(service.OpenOptions{DocumentID: documentID}, last)
		}
		last.Append(newAppend(2, "second"), func(result *wire.Response) { response = result })
	})
	c.RunFor(service.RequestTimeout + nearRTT)
	require.True(t, response.GetError().IsRetryable())
	require.True(t, last.failure.IsRetryable())
}
