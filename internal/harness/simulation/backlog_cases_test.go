package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// A read that times out in the link's queue still uses the link, and its retry joins the end of that queue.
func TestReadersBehindASlowLinkAllCatchUp(t *testing.T) {
	const readerCount = 150
	for _, testCase := range []struct {
		pageBytes, bytesPerSecond int
		maxSlowdown               float64
	}{{500_000, 2_500_000, 1.2}, {100_000, 2_500_000, 1.2}, {100_000, 500_000, 2.2}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = testCase.bytesPerSecond })
			s.connectClient(httpClient, "A").submitEdits(1, testCase.pageBytes)
			s.runFor(2 * time.Second)
			readers := &workload{cluster: s.cluster}
			for range readerCount {
				readers.clients = append(readers.clients, s.connectClient(viewerClient, "X"))
			}
			transferSeconds := float64(readerCount*testCase.pageBytes) / float64(testCase.bytesPerSecond)
			start := s.Now()
			require.True(t, s.RunUntil(3*time.Minute, func() bool { return readers.checkCaughtUp() == nil }))
			require.Less(t, (s.Now() - start).Seconds(), testCase.maxSlowdown*transferSeconds)
			s.healAndVerify()
		})
	}
}

func TestAckDoesNotWaitBehindThePagesOfItsDocument(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 2_500_000 })
	s.connectClient(httpClient, "A").submitEdits(1, 500_000)
	s.runFor(2 * time.Second)
	for range 20 {
		s.connectClient(viewerClient, "X")
	}
	s.runFor(time.Second)
	require.Less(t, s.writeAt("X"), 300*time.Millisecond)
	s.healAndVerify()
}

// Each group's flow control allows its append, but together they exceed the link's queue.
func TestAppendsOfManyDocumentsDoNotOverflowTheLink(t *testing.T) {
	const editBytes, followerCount = 3 << 20, 2
	s := newScript(t, func(config *clusterConfig) {
		config.world.BytesPerSecond = 25 << 20
		for index := range 50 {
			config.documentIDs = append(config.documentIDs, fmt.Sprint(index))
		}
	})
	writers := &workload{cluster: s.cluster}
	for _, d := range s.documents {
		writers.clients = append(writers.clients, d.addClient(httpClient, func() *world.Node { return s.getNode("A") }))
	}
	for _, sizeBytes := range []int{0, editBytes} {
		for _, writer := range writers.clients {
			writer.submitEdits(1, sizeBytes)
		}
		s.runUntil(func() bool { return writers.checkCaughtUp() == nil })
	}
	require.InEpsilon(t, followerCount*len(s.documents)*editBytes, s.getNode("A").SentBytes, 0.1)
}
