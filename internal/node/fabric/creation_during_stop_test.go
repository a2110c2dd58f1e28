package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestDocumentsAreCreatedWhileNodesStop(t *testing.T) {
	for name, stoppingCount := range map[string]int{"one node of a site": 1, "a whole site": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			for _, node := range c.getSiteNodes(1)[:stoppingCount] {
				node.Do(getFabric(node).HandOver)
			}
			c.RunFor(time.Second)
			for index := range 60 {
				request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "first")}}
				response := c.Submit(c.getSiteNodes(index % 3)[index%2], fmt.Sprint("new-", index), request)
				require.NotNil(t, response)
				require.Nil(t, response.Error)
			}
		})
	}
}
