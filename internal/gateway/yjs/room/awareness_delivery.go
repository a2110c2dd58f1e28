package room

import (
	"encoding/binary"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/broadcast"
)

// awarenessSliceBytes are delivered with one batch of a room's events. They hold one cursor for about 700 members.
const awarenessSliceBytes = 256 << 10

// awarenessDelivery sends each member the changes of all other sessions. room.mutex guards it.
type awarenessDelivery struct {
	// log is indexed by Yjs client.
	log broadcast.Log[uint64, encodedAwareness]
	// timer is nil until the first slice that has a successor.
	timer *time.Timer
	// now is the time of the current slice since processStart.
	now time.Duration
	// pacedNow is the clock of log. It runs slower while the node is short of CPU time, which lowers the rate of a crowd.
	pacedNow time.Duration
}

// encodedAwareness is one entry of an awareness update.
type encodedAwareness struct {
	data []byte
	// expiresAt is 0 for a removal.
	expiresAt time.Duration
}

func (r *room) publishAwareness(changes []yprotocol.AwarenessChange) {
	expiresAt := time.Since(processStart) + r.handler.config.Limits.AwarenessTimeout
	for _, change := range changes {
		encoded := encodedAwareness{data: yjs.AppendAwarenessEntries(nil, []yjs.AwarenessEntry{change.AwarenessEntry})}
		if change.State != nil {
			encoded.expiresAt = expiresAt
		}
		r.delivery.log.Apply(broadcast.Change[uint64, encodedAwareness]{
			Key: change.Client, Value: encoded, Author: change.SessionID, SizeBytes: len(encoded.data), IsRemoval: change.State == nil,
		})
	}
}

// deliverAwareness follows each change of the log.
func (r *room) deliverAwareness() {
	d := &r.delivery
	now := time.Since(processStart)
	slowdown := float64(r.handler.config.Gate.GetInterval(admission.Read, time.Second)) / float64(time.Second)
	d.now, d.pacedNow = now, d.pacedNow+time.Duration(float64(now-d.now)/slowdown)
	delay, hasMore := d.log.Deliver(d.pacedNow, awarenessSliceBytes)
	switch delay = time.Duration(float64(delay) * slowdown); {
	case !hasMore:
	case d.timer == nil:
		d.timer = time.AfterFunc(delay, func() { r.inbox.updateEvents(func(*events) {}) })
	default:
		d.timer.Reset(delay)
	}
}

// awarenessRecipient is the broadcast.Recipient of a current member.
type awarenessRecipient connection

func (c *awarenessRecipient) IsReadyForChanges() bool {
	return c.member.acceptsBroadcasts() && !c.socket.HasBacklog()
}

// ReceiveChanges sends one message, which the client echoes once.
func (c *awarenessRecipient) ReceiveChanges(entries []encodedAwareness) {
	isCurrent := func(entry encodedAwareness) bool {
		return entry.expiresAt == 0 || entry.expiresAt > c.room.delivery.now
	}
	entryCount, sizeBytes := 0, 0
	for _, entry := range entries {
		if isCurrent(entry) {
			entryCount, sizeBytes = entryCount+1, sizeBytes+len(entry.data)
		}
	}
	if entryCount == 0 {
		return
	}
	payload := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+sizeBytes), uint64(entryCount))
	for _, entry := range entries {
		if isCurrent(entry) {
			payload = append(payload, entry.data...)
		}
	}
	c.room.sendToMember((*connection)(c), yjs.MessageAwareness, payload)
}
