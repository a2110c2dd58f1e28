package room

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func newHandler(t *testing.T, loop *capacitytest.Loop) *Handler {
	fabric, registry := servicetest.New(t), prometheus.NewRegistry()
	merges := compaction.New(compaction.Config{Gate: loop.Gate, Service: fabric, Registerer: registry})
	return New(Config{Gate: loop.Gate, Service: fabric, Registerer: registry, Compaction: merges})
}

func TestSmallRoomThatExceedsTheBudgetFreesItsHistory(t *testing.T) {
	loop := capacitytest.NewLoop()
	failed := newRoom(newHandler(t, loop), "notes")
	loop.SetMemory(1<<20, 1<<20)
	failed.processEvents(events{pages: []*wire.Page{{Seq: 2, Edits: []*wire.Edit{{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, "x")}}}}})
	require.NotNil(t, failed.failure.Load())
	require.Empty(t, lockedDocument{failed}.StateVector())
}

const budgetBytes = 4 * unadmittedDivisor * maxUnadmittedBytes

func TestRoomOfAFullNodeFinishesOnlyAnAdmittedLoadUpToMaxUnadmittedBytes(t *testing.T) {
	newPages := func(seq uint64, sizeBytes int) []*wire.Page {
		edit := &wire.Edit{Seq: seq, Data: yjstest.EncodeInsertion(int(seq), 0, strings.Repeat("x", sizeBytes))}
		return []*wire.Page{{Seq: seq, Edits: []*wire.Edit{edit}}}
	}
	for _, test := range []struct {
		headSeq        uint64
		sizeBytes      int
		isLoadExpected bool
	}{{1, maxUnadmittedBytes / 4, false}, {1, 2 * maxUnadmittedBytes, false}, {2, maxUnadmittedBytes / 4, true}, {2, 2 * maxUnadmittedBytes, false}} {
		loop := capacitytest.NewLoop()
		r := newRoom(newHandler(t, loop), "notes")
		loop.SetMemory(budgetBytes, 0)
		r.inbox.headSeq.Store(test.headSeq)
		r.processEvents(events{head: &wire.Page{}})
		if test.headSeq > 1 {
			r.processEvents(events{pages: newPages(1, 1)})
		}
		require.Nil(t, r.failure.Load())
		require.False(t, r.isLoaded.Load())
		loop.SetMemory(budgetBytes, budgetBytes+r.memory.GetSizeBytes()) // The node is full even without the room.
		r.processEvents(events{pages: newPages(test.headSeq, test.sizeBytes)})
		require.Equal(t, test.isLoadExpected, r.isLoaded.Load(), "%+v", test)
		require.Equal(t, test.isLoadExpected, r.failure.Load() == nil)
		require.Equal(t, test.isLoadExpected, len(lockedDocument{r}.StateVector()) > 0)
	}
}

func TestRoomsOfAFullNodeShareOneAllowanceAndKeepTyping(t *testing.T) {
	const roomCount, pasteBytes = 40, maxUnadmittedBytes / 4
	loop := capacitytest.NewLoop()
	handler := newHandler(t, loop)
	loop.SetMemory(budgetBytes, budgetBytes)
	growRoom := func(sizeBytes int) (isOpen bool) {
		r := newRoom(handler, "notes")
		r.processEvents(events{head: &wire.Page{}})
		edit := &wire.Edit{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, strings.Repeat("x", sizeBytes))}
		r.processEvents(events{pages: []*wire.Page{{Seq: 1, Edits: []*wire.Edit{edit}}}})
		return r.failure.Load() == nil
	}
	openCount := 0
	for range roomCount {
		if growRoom(pasteBytes) {
			openCount++
		}
	}
	require.InDelta(t, budgetBytes/unadmittedDivisor/pasteBytes, openCount, 1)
	require.True(t, growRoom(1000))
}
