package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func newDeletionRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}
}

// submitWithLostResponse answers request although the response to its first attempt never leaves the site's router.
func (c *cluster) submitWithLostResponse(request *wire.Request) *wire.Response {
	gateway, router := c.getSiteNodes(lateEntrySite)[0], c.getSiteNodes(lateEntrySite)[1]
	if getFabric(gateway).Overlay().RouterPeer(location.Position(location.DocumentKey(documentID))).IsSelf() {
		gateway, router = router, gateway
	}
	router.HoldConnections(gateway)
	return c.Submit(gateway, documentID, request)
}

func TestRepeatedAttemptRecognizesItsOwnEffect(t *testing.T) {
	c := newCluster(t)
	require.True(t, c.submitWithLostResponse(&wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	c.RunFor(5 * time.Second)
	require.Nil(t, c.submitWithLostResponse(newDeletionRequest()).Error)
}

func TestRepeatedAttemptClaimsNoEffectOfAnotherRequest(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	require.False(t, c.submitWithLostResponse(&wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	c.RunFor(5 * time.Second)
	owner := c.listRankedReplicas()[0]
	for siteIndex := sitesPerArea; siteIndex < 2*sitesPerArea; siteIndex++ {
		c.readEdits(siteIndex, 0)
	}
	require.Nil(t, c.submitRequest(0, newDeletionRequest()).Error)
	c.RunFor(time.Second)
	// A distant site that still routes to the owner gets no answer to its first attempt.
	owner.Pause()
	for siteIndex := sitesPerArea; siteIndex < 2*sitesPerArea; siteIndex++ {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRequest(siteIndex, newDeletionRequest()).Error.GetCode())
	}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitWithLostResponse(newDeletionRequest()).Error.GetCode())
}
