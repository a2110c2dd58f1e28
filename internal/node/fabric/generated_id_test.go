package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestGeneratedIDIsRegisteredWithinTheArea(t *testing.T) {
	c := newCluster(t)
	for index, node := range c.Nodes() {
		for number := range 4 {
			stem, startedAt := fmt.Sprint("team/", index, "-", number), c.Now()
			response := c.Submit(node, stem, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{CompletesId: true}}})
			require.True(t, response.Created)
			require.Regexp(t, "^"+stem+"[A-Z2-7]{4}$", response.DocumentId)
			// The first ID starts the node's survey.
			require.True(t, number == 0 || c.Now()-startedAt < farRTT, "ID %s took %v", stem, c.Now()-startedAt)
			require.Nil(t, c.Submit(c.Nodes()[len(c.Nodes())-1-index], response.DocumentId, wire.NewLocateRequest()).Error)
			c.RunFor(3 * time.Second)
		}
	}
}
