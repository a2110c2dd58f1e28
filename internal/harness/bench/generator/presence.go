package generator

import (
	"bytes"
	"strconv"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
)

// A presence state is JSON of the size that an editor's cursor has, with the time at which it was set.
const (
	presencePrefix = `{"user":{"name":"A collaborator","color":"#0369a1"},"cursor":{"anchor":1234,"head":1234},"time":`
	presenceSuffix = `}`
)

func encodePresence(at time.Duration) []byte {
	return append(strconv.AppendInt([]byte(presencePrefix), int64(at), 10), presenceSuffix...)
}

// measurePresence ignores a state from before the member's session was current.
func (m *member) measurePresence(state []byte, now time.Duration) {
	at, err := strconv.ParseInt(string(bytes.TrimSuffix(bytes.TrimPrefix(state, []byte(presencePrefix)), []byte(presenceSuffix))), 10, 64)
	if setAt := time.Duration(at); err == nil && !m.isOpening && setAt >= max(m.syncedAt, 0) {
		m.document.updateGroup(func(group *result.Group) { group.Presence.Record(result.ToMilliseconds(now - setAt)) })
	}
}

// handlePresence measures each state once, although a reconnect of either side repeats it.
func (m *member) handlePresence(changes []*client.Presence, now time.Duration) {
	for _, change := range changes {
		if !change.Removed && !bytes.Equal(m.presenceStates[change.ClientId], change.Data) {
			m.presenceStates[change.ClientId] = change.Data
			m.measurePresence(change.Data, now)
		}
	}
}

func (m *member) setPresence(at time.Duration) {
	if m.yjs != nil {
		m.yjs.sendAwareness(at)
	} else if m.session != nil {
		_ = m.session.SetPresence(encodePresence(at)) // A terminal error also reaches handleError.
	}
}
