package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

var sitesFile = flag.String("sites-file", "", "the map of BenchmarkRegionReturn (default: the built-in one)")

// regionTraffic counts what all nodes send.
type regionTraffic struct{ frameCount, connectionCount, entryCount int }

func (r *regionTraffic) addFrame(frame *wire.Frame) {
	r.frameCount++
	r.entryCount += len(frame.ClusterUpdate.GetEntries())
	if frame.Number == 1 && !frame.Hello.GetDialled() {
		r.connectionCount++
	}
}

func (r *regionTraffic) reportAndReset(b *testing.B, phase string) {
	b.ReportMetric(float64(r.frameCount), phase+"-frames")
	b.ReportMetric(float64(r.connectionCount), phase+"-connections")
	b.ReportMetric(float64(r.entryCount), phase+"-entries")
	*r = regionTraffic{}
}

// BenchmarkRegionReturn counts the traffic while Europe's nodes are down for 5 s, and in the 10 s after their return. Each site has three nodes.
func BenchmarkRegionReturn(b *testing.B) {
	sites, err := geography.Load(*sitesFile, "")
	require.NoError(b, err)
	config := clusterConfig{world: world.Config{Seed: 1, Jitter: 0.05}, sites: sites, nodeCounts: slices.Repeat([]int{3}, len(sites.Sites))}
	config.fabric.ReplicaCount = 3
	for index := range 3 * len(sites.Sites) {
		config.documentIDs = append(config.documentIDs, fmt.Sprint(index))
	}
	for b.Loop() {
		c, traffic := newCluster(config), &regionTraffic{}
		c.initializeCluster()
		c.advanceTime(5 * time.Second)
		for _, d := range c.documents {
			node := c.drawNode()
			editor := d.addClient(editorClient, func() *world.Node { return node })
			c.repeatEvery(c.DrawDuration(2*time.Second, 4*time.Second), func() { editor.submitEdits(1, 0) })
		}
		c.advanceTime(15 * time.Second)
		c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
			traffic.addFrame(frame)
			return c.handleSend(from, to, frame)
		}
		failed := c.listNodes(func(node *world.Node) bool { return sites.Sites[node.Index/3].Region == "europe" })
		restart := onEachNode((*world.Node).Crash, (*world.Node).Start)(newInjector(c), failed)
		c.advanceTime(5 * time.Second)
		traffic.reportAndReset(b, "outage")
		restart()
		returnedAt := c.Now()
		c.checkWritable(c.documents...)
		b.ReportMetric((c.Now() - returnedAt).Seconds(), "recovery-s")
		c.advanceTime(returnedAt + 10*time.Second - c.Now())
		traffic.reportAndReset(b, "return")
		require.Nil(b, c.violation)
	}
}
