package load

import (
	"context"
	"sync"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

const pollInterval = 500 * time.Millisecond

func (w *workload) listRandomPage() {
	request := newOperation(history.List, "")
	request.AfterID, request.Limit = selectElement(w.random, w.listDocuments()), new(1+w.random.Uint32N(200))
	w.callOnce(w.selectNode(), history.HTTP, request)
}

func (w *workload) listEveryDocument() {
	request := newHTTPOperation(history.List, "")
	for request.IsFinal = true; ; {
		page := w.callUntilDefinite(request)
		if !page.More || len(page.Documents) == 0 {
			return
		}
		request.AfterID = page.Documents[len(page.Documents)-1].ID
	}
}

// followFeed polls random nodes with one cursor. stop returns after a last poll without "more".
func (w *workload) followFeed() (stop func()) {
	if w.IsUpgrading {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	follower.Go(func() {
		request := newOperation(history.Poll, "")
		pollOnce := func() (isCurrent bool) {
			page := w.callOnce(w.selectNode(), history.HTTP, request)
			if page.Error == nil {
				request.cursor = page.Cursor
			}
			return page.Error == nil && !page.More
		}
		for w.sleepAround(ctx, pollInterval) {
			pollOnce()
		}
		request.IsFinal = true
		for deadline := time.Now().Add(operationTimeout); !pollOnce() && time.Now().Before(deadline); {
			time.Sleep(retryDelay)
		}
	})
	return func() {
		cancel()
		follower.Wait()
	}
}
