package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// BenchmarkEdit measures the protocol's CPU for one edit on all nodes together, with frame encoding
// and an in-memory store. Each round has one edit for each document, so no log entry holds two.
func BenchmarkEdit(b *testing.B) {
	for _, documentCount := range []int{1, 200} {
		b.Run(fmt.Sprint(documentCount, "_per_turn"), func(b *testing.B) {
			c := startCluster(b)
			node, edit := c.Nodes()[0], strings.Repeat("x", 100)
			var clientSeq uint64
			runRound := func() {
				clientSeq++
				ackCount := 0
				node.Do(func() {
					for index := range documentCount {
						request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(clientSeq, edit)}}
						getFabric(node).Service().Submit(fmt.Sprint(index), request, func(response *wire.Response) {
							ackCount += len(response.Acks)
						})
					}
				})
				require.True(b, c.RunUntil(time.Minute, func() bool { return ackCount == documentCount }))
			}
			runRound()
			b.ReportAllocs()
			b.ResetTimer()
			for range 1 + b.N/documentCount {
				runRound()
			}
		})
	}
}
