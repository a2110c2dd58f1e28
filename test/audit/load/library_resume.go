package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/test/audit/history"
)

// resumingWriter is a Go program that starts from its stored checkpoint, and replaces that only if it stops gracefully.
// The library chooses its client IDs, so the record identifies its edits by their unique bytes.
type resumingWriter struct {
	*workload
	document   string
	checkpoint *client.Checkpoint
	// digests has the digest of each edit that was submitted up to the checkpoint, at its number minus 1.
	digests []string
}

// runResumingWriter ends with a session that saves every edit.
func (w *workload) runResumingWriter(ctx context.Context) {
	r := &resumingWriter{workload: w, document: w.prefix + w.generateName("resumed")}
	w.callUntilDefinite(newOperation(history.Create, r.document))
	for isLast := false; !isLast; {
		isLast = ctx.Err() != nil
		if err := r.runSession(isLast); err != nil {
			r.recordError(err)
			return
		}
	}
}

func (r *resumingWriter) runSession(isLast bool) error {
	fabric, err := r.newGoClient([]string{r.selectNode().ClientURL})
	if err != nil {
		return err
	}
	defer fabric.Close()
	var mutex sync.Mutex
	digests := slices.Clone(r.digests)
	session, err := r.openSession(fabric, func(ack client.Ack) {
		mutex.Lock()
		defer mutex.Unlock()
		event := r.beginWriterEvent(history.Saved)
		if event.Seq = ack.Seq; ack.ClientSeq-1 < uint64(len(digests)) {
			event.Digest = digests[ack.ClientSeq-1]
		}
		r.recordEvent(event)
	})
	if err != nil {
		return err
	}
	for range selectElement(r.random, []int{0, 1, 20, clientWindow + 64}) {
		data, event := []byte(r.generateName("edit")), r.beginWriterEvent(history.Append)
		event.Digest, event.Response = history.ComputeDigest(data), newFailure(errors.New("the ack is an event of its own"))
		r.recordEvent(event)
		mutex.Lock()
		digests = append(digests, event.Digest)
		mutex.Unlock()
		if number, err := session.Submit(data); err != nil || number != uint64(len(digests)) {
			return errors.Join(err, fmt.Errorf("edit %d got the number %d", len(digests), number))
		}
	}
	if isLast {
		ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
		defer cancel()
		return session.Flush(ctx)
	}
	// A short session leaves unsent and unacknowledged edits in its checkpoint.
	time.Sleep(r.drawDuration(selectElement(r.random, []time.Duration{20 * time.Millisecond, 700 * time.Millisecond})))
	if r.drawBoolean(0.4) {
		session.Close()
		r.checkpoint, r.digests = new(session.Checkpoint()), digests
	}
	return nil
}

func (r *resumingWriter) openSession(fabric *client.Client, handleAck func(client.Ack)) (*client.Session, error) {
	options := client.SessionOptions{SkipHistory: true, OnAck: handleAck, OnError: r.recordError}
	if r.checkpoint == nil {
		return fabric.Open(r.document, options)
	}
	return fabric.Resume(*r.checkpoint, options)
}

func (r *resumingWriter) beginWriterEvent(kind history.Kind) history.Event {
	return r.beginEvent(Node{}, history.GoLibrary, newOperation(kind, r.document))
}

func (r *resumingWriter) recordError(err error) {
	r.recordLibraryError(r.beginWriterEvent(history.Closed), err)
}
