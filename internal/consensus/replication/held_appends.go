package replication

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	maxHeldAppendBytes = 16 << 20
	// heldAppendOverheadBytes approximates the memory of a message without its data.
	heldAppendOverheadBytes = 512
)

// heldAppends has the first small append for each recovering replica, if nothing waits for that. After a dropped one, the
// leader needs a heartbeat, a read of its store and another append. To Raft, a held message is only a late one.
type heldAppends struct {
	messages map[string]deferredMessage
	// addedBytes counts the messages since the last purge.
	addedBytes int
	purgeTimer *host.Timer
}

func (h *heldAppends) addMessage(from *link.Peer, key string, message *wire.RaftMessage) {
	if len(message.Entries) != 1 || !isCommand(message.Entries[0]) || len(message.Entries[0].Data) > maxSpareEntryBytes ||
		h.addedBytes >= maxHeldAppendBytes || h.messages[key].message != nil {
		return
	}
	if h.messages == nil {
		h.messages = map[string]deferredMessage{}
		h.purgeTimer.Reset(timeouts.Recovery)
	}
	h.messages[key] = deferredMessage{from, from.BootID(), message.CloneVT()}
	h.addedBytes += heldAppendOverheadBytes + len(message.Entries[0].Data)
}

func (h *heldAppends) purgeMessages() { h.messages, h.addedBytes = nil, 0 }

// ReleaseHeldAppend follows the recovery of the replica of key. The append is delivered later in the turn, unless its sender's
// boot has been superseded (I8).
func (e *Engine) ReleaseHeldAppend(key string) {
	held, isHeld := e.heldAppends.messages[key]
	if !isHeld {
		return
	}
	delete(e.heldAppends.messages, key)
	e.env.Clock.Schedule(0, func() {
		if held.sender.BootID() == held.bootID {
			e.HandleRaftMessage(held.sender, key, held.message)
		}
	})
}
