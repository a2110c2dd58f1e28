package protocol_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

func TestLaterRoomShowsAStateThatAnotherSubjectClaims(t *testing.T) {
	announce := func(subject string, clock uint64) *wire.Presence {
		return &wire.Presence{Subject: subject, Data: yjs.EncodeAwareness([]yjs.AwarenessEntry{{Client: 100, Clock: clock, State: []byte("{}")}})}
	}
	// A native session of the viewer has claimed the Yjs client after its owner, and before this room has opened.
	table := protocol.NewAwarenessTable(time.Minute)
	table.ApplyPresence(map[string]*wire.Presence{"owner": announce("ann", 2), "viewer": announce("ben", 3)})
	table.ApplyPresence(map[string]*wire.Presence{"owner": announce("ann", 4)})
	var symptom error
	if len(table.ListStates("")) == 0 {
		symptom = errors.New("the room hides the state, although its owner has renewed it")
	}
	knownbug.ExpectFailure(t, symptom)
}
