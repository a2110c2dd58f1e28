package fabric_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// countDistantBytes counts the document's messages from the first area to the second.
func (c *cluster) countDistantBytes() (sentBytes *int) {
	sentBytes = new(0)
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if c.GetSiteIndex(from) < sitesPerArea && c.GetSiteIndex(to) >= sitesPerArea &&
				(strings.HasSuffix(message.Key, documentID) || message.GetContentChunk() != nil) {
				*sentBytes += message.SizeVT()
			}
		}
		return true
	}
	return sentBytes
}

// requireContentAtEachReplica reads after the caches have expired, with each replica as the owner in turn.
func (c *cluster) requireContentAtEachReplica(expected []string) {
	c.RunFor(time.Minute + 2*time.Second)
	for _, holder := range c.listHolders() {
		siteIndex := c.GetSiteIndex(holder)
		require.GreaterOrEqual(c.t, siteIndex, sitesPerArea)
		c.moveDocument(siteIndex)
		require.True(c.t, slices.Equal(expected, c.readEdits(siteIndex, 0)))
	}
}

func TestOpenAndMoveSendOneCopy(t *testing.T) {
	for name, testCase := range map[string]struct {
		editCount, editBytes, snapshotBytes int
		openDuration                        time.Duration
	}{
		"small edits":    {editCount: 5000, editBytes: 200},
		"large edits":    {editCount: 6, editBytes: 300_000, snapshotBytes: 100_000, openDuration: 10 * time.Second},
		"large snapshot": {editCount: 10, editBytes: 100, snapshotBytes: 3_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			expected := c.fillDocument(testCase.editCount, testCase.editBytes)
			if testCase.snapshotBytes > 0 {
				data := makeLargeSnapshot(0, 1).Data[:testCase.snapshotBytes]
				c.startSnapshots(0, &wire.Snapshot{Seq: 2, Data: data})()
				expected = slices.Replace(expected, 0, 2, string(data))
			}
			sentBytes, node := c.countDistantBytes(), c.getSiteNodes(farSiteIndex)[1]
			node.Do(func() { getFabric(node).Service().Open(service.OpenOptions{DocumentID: documentID}, &recorder{}) })
			c.RunFor(testCase.openDuration + time.Millisecond)
			c.moveDocument(farSiteIndex)
			require.InEpsilon(t, len(strings.Join(expected, "")), *sentBytes, 0.15)
			c.requireContentAtEachReplica(expected)
		})
	}
}

func TestMoveDoesNotStoreDamagedContentOfACache(t *testing.T) {
	c := newCluster(t)
	expected := c.fillDocument(100, 1000)
	for _, node := range c.getSiteNodes(farSiteIndex) {
		c.waitForPage(startRead(node, &wire.Read{})).Edits[80].Data = []byte(expected[0])
	}
	c.moveDocument(farSiteIndex)
	c.requireContentAtEachReplica(expected)
}

func TestRelayRetainsNoSnapshotThatExceedsItsMemory(t *testing.T) {
	const snapshotBytes = 8 << 20
	c := newCluster(t)
	expected := c.fillDocument(10, 100)
	data := makeLargeSnapshot(0, 1).Data[:snapshotBytes]
	c.startSnapshots(0, &wire.Snapshot{Seq: 2, Data: data})()
	for _, node := range c.getSiteNodes(farSiteIndex) {
		c.waitForPage(startRead(node, &wire.Read{}))
		node.Environment().Admission.SetMemory(4*snapshotBytes-1, 0)
	}
	sentBytes := 0
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if c.GetSiteIndex(from) < sitesPerArea {
				sentBytes += message.GetChunk().SizeVT()
			}
		}
		return true
	}
	c.moveDocument(farSiteIndex)
	require.InEpsilon(t, snapshotBytes, sentBytes, 0.15, "the owner must send one complete stream")
	c.requireContentAtEachReplica(slices.Replace(expected, 0, 2, string(data)))
}
