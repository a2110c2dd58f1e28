package overload

import (
	"context"
	"fmt"
	"time"

	"github.com/coder/websocket"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/yjs"
)

// presenceDuration is how long the deliveries to a crowd are observed.
const presenceDuration = 10 * time.Second

func encodeState(index int) []byte {
	return fmt.Appendf(nil, `{"user":{"name":"viewer number %d"}}`, index)
}

// newPresenceBurst connects the viewers, whose operations then all set a state at once.
func (r *run) newPresenceBurst(ctx context.Context, connectViewer func(index int) (setState func() error, err error)) (*workload, error) {
	if _, err := r.writeLargeDocument(ctx, 1, crowdTextBytes); err != nil {
		return nil, err
	}
	setters := make([]func() error, r.ClientCount)
	burst := newBurst(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		defer sleep(ctx, presenceDuration)
		return setters[index]()
	})
	return burst, forEachIndex(r.ClientCount, func(index int) (err error) {
		setters[index], err = connectViewer(index)
		return err
	})
}

func (r *run) prepareNativePresence(ctx context.Context) (*workload, error) {
	return r.newPresenceBurst(ctx, func(index int) (func() error, error) {
		viewer, err := r.newClient(ctx)
		if err != nil {
			return nil, err
		}
		session, err := openSession(ctx, viewer, largeDocumentID, client.SessionOptions{ReadOnly: true})
		return func() error { return session.SetPresence(encodeState(index)) }, err
	})
}

func (r *run) prepareYjsPresence(ctx context.Context) (*workload, error) {
	return r.newPresenceBurst(ctx, func(index int) (func() error, error) {
		conn, err := r.synchronizeYjsClient(ctx, largeDocumentID)
		if err != nil {
			return nil, err
		}
		own := yjs.AwarenessEntry{Client: uint64(1e9 + index), Clock: 1, State: encodeState(index)}
		go echoAwareness(ctx, conn, own)
		state := yjs.EncodeAwareness([]yjs.AwarenessEntry{own})
		return func() error { return sendYjsMessage(ctx, conn, yjs.MessageAwareness, state) }, nil
	})
}

// echoAwareness returns each awareness message until the connection ends, as y-websocket does. Like that, it answers
// the removal of its state own with that state and a higher clock.
func echoAwareness(ctx context.Context, conn *websocket.Conn, own yjs.AwarenessEntry) {
	for {
		payload, err := receiveYjsMessage(ctx, conn, yjs.MessageAwareness)
		if entries, _ := yjs.ParseAwareness(payload, 1); len(entries) == 1 && entries[0].Client == own.Client {
			own.Clock = max(own.Clock, entries[0].Clock) + 1
			payload = yjs.EncodeAwareness([]yjs.AwarenessEntry{own})
		}
		if err != nil || sendYjsMessage(ctx, conn, yjs.MessageAwareness, payload) != nil {
			return
		}
	}
}
