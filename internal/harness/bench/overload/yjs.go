package overload

import (
	"context"
	"strings"

	"github.com/coder/websocket"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

// yjsWriter is the Yjs client of the writers of y-websocket edits.
const yjsWriter = 2

// encodeUpdate returns the update with index of a client that inserts textBytes characters in each.
func encodeUpdate(yjsClient, index, textBytes int) []byte {
	return yjstest.EncodeInsertion(yjsClient, index*textBytes, strings.Repeat("x", textBytes))
}

func sendYjsMessage(ctx context.Context, conn *websocket.Conn, messageType yjs.MessageType, payload []byte) error {
	return conn.Write(ctx, websocket.MessageBinary, append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...))
}

// receiveYjsMessage returns the payload of the next message with expectedType.
func receiveYjsMessage(ctx context.Context, conn *websocket.Conn, expectedType yjs.MessageType) ([]byte, error) {
	for {
		_, data, err := conn.Read(ctx)
		if err != nil {
			return nil, err
		}
		if messageType, payload, err := yjs.ParseMessage(data); err != nil || messageType == expectedType {
			return payload, err
		}
	}
}

// synchronizeYjsClient returns a y-websocket connection that has received the whole document.
func (r *run) synchronizeYjsClient(ctx context.Context, documentID string) (*websocket.Conn, error) {
	conn, _, err := websocket.Dial(ctx, r.target.ClientURL+"/yjs/"+documentID+"?token="+r.loadToken, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.CloseNow() }) // It fails only if conn is closed.
	conn.SetReadLimit(-1)
	if err := sendYjsMessage(ctx, conn, yjs.MessageSyncStep1, yjs.StateVector{}.Encode()); err != nil {
		return nil, err
	}
	_, err = receiveYjsMessage(ctx, conn, yjs.MessageSyncStep2)
	return conn, err
}

func (r *run) prepareYjsOpens(ctx context.Context) (*workload, error) {
	return newWorkload(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		_, err := r.synchronizeYjsClient(ctx, r.getDocumentID(index))
		return err
	}), r.createDocuments(ctx)
}

func (r *run) prepareYjsCreations(ctx context.Context) (*workload, error) {
	return newWorkload(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		_, err := r.synchronizeYjsClient(ctx, getCreatedID(index))
		return err
	}), nil
}

// yjsPair is a writer and a reader of one document. The protocol has no acks, so an edit ends when the
// reader receives it.
type yjsPair struct {
	writer, reader *websocket.Conn
	queue          callbackQueue
	// unsent has one element for each edit that the writer has yet to send.
	unsent chan struct{}
}

func (r *run) prepareYjsEdits(ctx context.Context) (*workload, error) {
	pairs := make([]yjsPair, (r.ClientCount+1)/2)
	load := &workload{maxPendingCount: maxPendingEdits, start: func(index int, done func(error)) {
		pair := &pairs[index%len(pairs)]
		pair.queue.addEdit(done)
		pair.unsent <- struct{}{}
	}}
	return load, forEachIndex(len(pairs), func(index int) (err error) {
		pair := &pairs[index]
		pair.unsent = make(chan struct{}, maxPendingEdits)
		if pair.writer, err = r.synchronizeYjsClient(ctx, getCreatedID(index)); err != nil {
			return err
		}
		if pair.reader, err = r.synchronizeYjsClient(ctx, getCreatedID(index)); err != nil {
			return err
		}
		go pair.sendEdits(ctx)
		go func() { pair.queue.failEdits(pair.receiveEdits(ctx)) }()
		return nil
	})
}

func (p *yjsPair) sendEdits(ctx context.Context) {
	for index := 0; ; index++ {
		select {
		case <-p.unsent:
		case <-ctx.Done():
			return
		}
		if err := sendYjsMessage(context.WithoutCancel(ctx), p.writer, yjs.MessageUpdate, encodeUpdate(yjsWriter, index, 1)); err != nil {
			p.queue.failEdits(err)
		}
	}
}

func (p *yjsPair) receiveEdits(ctx context.Context) error {
	var document yjs.Document
	for receivedCount := uint64(0); ; {
		payload, err := receiveYjsMessage(context.WithoutCancel(ctx), p.reader, yjs.MessageUpdate)
		if err != nil {
			return err
		}
		document.Apply(yjs.ParseValidUpdate(payload))
		for clock := document.StateVector()[yjsWriter]; receivedCount < clock; receivedCount++ {
			p.queue.finishEdit()
		}
	}
}
