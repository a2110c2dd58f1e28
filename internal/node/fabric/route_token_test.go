package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestOpenDoesNotWaitForADialToTheSiteInItsRouteToken(t *testing.T) {
	const formerOwner, entrySite = 1, 6
	c := newCluster(t)
	ack := c.appendEdits(formerOwner, 1, "first")[0]
	c.moveDocument(2)
	c.RunFor(3 * time.Second)
	for _, node := range c.getSiteNodes(entrySite) { // A restart leaves no route and no link.
		node.Crash()
		node.Start()
	}
	c.Isolate(c.getSiteNodes(formerOwner)...)
	startedAt := c.Now()
	c.openSession(entrySite, service.OpenOptions{RouteToken: routing.NewToken(ack.Epoch, ack.Owner)})
	require.Less(t, c.Now()-startedAt, time.Second)
}
