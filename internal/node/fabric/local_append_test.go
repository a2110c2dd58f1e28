package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// startAppendsAtOwner creates the document, and submits edits 2 to 4 at its owner's own node.
func (c *cluster) startAppendsAtOwner(done func(*wire.Response)) (owner *world.Node) {
	c.appendEdits(0, 1, "first")
	c.RunFor(time.Second)
	owner = c.listHolders()[0]
	owner.Do(func() {
		for clientSeq := uint64(2); clientSeq <= 4; clientSeq++ {
			getFabric(owner).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: newAppend(clientSeq, "")}}, done)
		}
	})
	return owner
}

func TestAppendsAtTheOwnerTimeOutOnce(t *testing.T) {
	c, responseCount := newCluster(t), 0
	owner := c.startAppendsAtOwner(func(response *wire.Response) {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())
		responseCount++
	})
	for _, isHung := range []bool{true, false} {
		for _, node := range c.Nodes() {
			node.Disk.SetHung(isHung)
		}
		c.RunFor(service.RequestTimeout + nearRTT)
		require.Equal(t, 3, responseCount)
	}
	require.Zero(t, getFabric(owner).Statistics().Routing.PendingRequests)
}

func TestAppendsAtTheOwnerFollowAHandoverInOrder(t *testing.T) {
	c := newCluster(t)
	var seqs []uint64
	owner := c.startAppendsAtOwner(func(response *wire.Response) {
		require.Nil(t, response.Error)
		require.Positive(t, response.RedirectCount)
		seqs = append(seqs, response.Acks[0].FirstSeq)
	})
	owner.Do(getFabric(owner).HandOver)
	c.RunFor(time.Second)
	require.Equal(t, []uint64{2, 3, 4}, seqs)
	require.Zero(t, getFabric(owner).Statistics().Routing.PendingRequests)
}

func TestWindowsOfIdleClientsSurviveSeveralCheckpoints(t *testing.T) {
	const clientCount, editsPerClient = 12, 70
	c := newCluster(t)
	requireAck := func(index uint64) {
		request := newAppend(1+index%editsPerClient, fmt.Sprint(index))
		request.ClientId = fmt.Sprint("writer-", index/editsPerClient)
		response := c.submitAppend(0, request)
		require.Nil(t, response.Error)
		require.Equal(t, index+1, response.Acks[0].FirstSeq)
	}
	for index := range uint64(2 * clientCount * editsPerClient) {
		requireAck(index % (clientCount * editsPerClient))
	}
}
