package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// The document moves from site 0 to site 4. The editor is at the old owner, beside it, at the new
// owner, or beside that without a replica.
func TestEditWaitsAtMostThreeRTTsInAHandover(t *testing.T) {
	const editCount = 200
	for _, entrySite := range []int{0, 3, 4, 7} {
		t.Run(fmt.Sprint("entry site ", entrySite), func(t *testing.T) {
			c := newCluster(t)
			c.rttStep = 200 * time.Microsecond
			c.RunFor(30 * time.Second)
			c.appendEdits(0, 1, "first")
			editor := c.openSession(entrySite, service.OpenOptions{ClientID: "writer", Editor: true})
			var ackCount int
			var maxLatency time.Duration
			for index := range editCount {
				c.AfterFunc(time.Duration(index)*nearRTT, func() {
					sentAt := c.Now()
					editor.node.Do(func() {
						editor.Append(newAppend(uint64(index+2), "edit"), func(response *wire.Response) {
							require.Nil(t, response.Error)
							ackCount++
							maxLatency = max(maxLatency, c.Now()-sentAt)
						})
					})
				})
			}
			c.moveDocument(4)
			require.Less(t, ackCount, editCount, "the move must end while the editor types")
			require.True(t, c.RunUntil(5*time.Second, func() bool { return ackCount == editCount }))
			require.Less(t, c.listHolders()[2].Index, 7*nodesPerSite, "site 7 must hold no replica")
			require.LessOrEqual(t, maxLatency, 3*farRTT+20*time.Millisecond)
		})
	}
}
