package room

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/nonblocking"
)

func TestCursorWaitsForAPendingEditButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &room{inbox: inbox{tasks: &nonblocking.TaskQueue{}, process: func() {}}}
		newChange := func(sessionID string) *events { return &events{presence: map[string]*wire.Presence{sessionID: {}}} }
		require.Len(t, r.alignPresence(newChange("a")), 1)

		r.appendingCount.Add(1)
		require.Empty(t, r.alignPresence(newChange("a")))
		require.Empty(t, r.alignPresence(newChange("b")))
		require.Len(t, r.alignPresence(&events{pages: []*wire.Page{{}}}), 2)

		require.Empty(t, r.alignPresence(newChange("a")))
		time.Sleep(maxPresenceHold)
		synctest.Wait()
		batch, _ := r.inbox.takeEvents()
		require.Len(t, r.alignPresence(&batch), 1)
	})
}
