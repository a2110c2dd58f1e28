package endtoend

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

var nodeBinary = flag.String("node-binary", "", "the bivane executable of BenchmarkLiveHeap (default: this build)")

// readLiveBytes returns the heap and the stacks that are in use after two collections, which empty every sync.Pool.
func readLiveBytes(b *testing.B, node *launcher.Node) (liveBytes float64) {
	var profile []byte
	for range 2 {
		response, err := http.Get(node.AdminURL + "/debug/pprof/heap?gc=1&debug=1")
		require.NoError(b, err)
		profile, err = io.ReadAll(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
	}
	matches := regexp.MustCompile(`(?m)^# (?:HeapAlloc|Stack) = (\d+)`).FindAllSubmatch(profile, -1)
	require.Len(b, matches, 2)
	for _, match := range matches {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(b, err)
		liveBytes += value
	}
	return liveBytes
}

// BenchmarkLiveHeap measures what an idle TLS connection, and an idle document with one session, add to the live heap of their node.
func BenchmarkLiveHeap(b *testing.B) {
	const itemCount, concurrency = 4000, 16
	// By then the followers have unloaded the documents, and the store has flushed its memtable.
	const settleDuration = 45 * time.Second
	cluster := launchertest.Start(b, launcher.Config{Binary: *nodeBinary, EmulateDisk: true, HasClientTLS: true, Placement: "static"})
	node := cluster.Nodes()[0]
	connectClient := func() *client.Client {
		connected, err := client.New(client.Config{Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}}, TLSConfig: cluster.TLSConfig()})
		require.NoError(b, err)
		b.Cleanup(connected.Close)
		require.NoError(b, connected.WaitConnected(newContext(b)))
		return connected
	}
	measureItems := func(unit string, addItem func(index int)) {
		// The first half fills the node's fixed buffers and caches.
		var liveBytes [2]float64
		for half := range liveBytes {
			var workers sync.WaitGroup
			for first := range concurrency {
				workers.Go(func() {
					for index := first; index < itemCount; index += concurrency {
						addItem(half*itemCount + index)
					}
				})
			}
			workers.Wait()
			time.Sleep(settleDuration)
			liveBytes[half] = readLiveBytes(b, node)
		}
		b.ReportMetric((liveBytes[1]-liveBytes[0])/itemCount, unit)
	}
	editor := connectClient()
	measureItems("B/document", func(index int) {
		appendEdits(b, openSession(b, editor, fmt.Sprint("document-", index), client.SessionOptions{}), "first edit")
	})
	measureItems("B/connection", func(int) { connectClient() })
	b.ReportMetric(0, "ns/op")
}
