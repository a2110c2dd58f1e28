package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
)

func TestShortReadDoesNotWaitForTheTransfersOfOtherPositions(t *testing.T) {
	const editCount, editBytes, longReadCount = 2400, 20_000, 4
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 4 << 20 })
	writer := s.connectClient(httpClient, "A")
	for writer.AckedCount() < editCount {
		writer.submitEdits(20, editBytes)
		s.runUntil(func() bool { return writer.PendingCount() == 0 })
	}
	readAfter := func(after uint64, done func(*wire.Response)) {
		testbed.ConnectTo(s.getNode("X")).Submit(s.id, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: after}}}, done)
	}
	require.Nil(t, s.requireReadAnswer("X", func() {}).Error)
	s.runFor(2 * time.Minute)
	for index := range uint64(longReadCount) {
		// Each starts before the transfers of the others, so it cannot join them.
		readAfter((longReadCount-1-index)*editCount/longReadCount, func(*wire.Response) {})
		s.runFor(300 * time.Millisecond)
	}
	var response *wire.Response
	readAfter(s.group.Seq()-1, func(answer *wire.Response) { response = answer })
	s.runUntil(func() bool { return response != nil })
	require.Nil(t, response.Error)
	require.Len(t, response.Page.Edits, 1)
}
