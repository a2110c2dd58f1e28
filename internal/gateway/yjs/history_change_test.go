package yjs_test

import (
	"sync/atomic"
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/serving/service"
)

// unopenedService leaves a writer's session without a history, because its document is missing at the open.
type unopenedService struct {
	unansweredOpenService
	writerCount atomic.Int64
}

func (s *unopenedService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	if options.Editor {
		defer s.writerCount.Add(1)
	}
	return s.unansweredOpenService.Open(options, listener)
}

func TestChangeIsNotStoredInAnotherHistoryThanItWasCheckedAgainst(t *testing.T) {
	for _, code := range []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_UNAVAILABLE, wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE} {
		t.Run(code.String(), func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			unopened := &unopenedService{unansweredOpenService: unansweredOpenService{f.service}}
			f = f.startGateway(gateway.Config{Service: unopened})
			f.sendAndLeave(yjs.StateVector{1: 4}, laterChanges["replacement"])
			f.waitUntil("the writer has a session", func() bool { return unopened.writerCount.Load() == 1 })
			f.postEdits(storedEdit)
			refusals := make(chan func(), 1)
			f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
				if request.GetAppend().GetFlags()&wire.FlagYjs == 0 {
					done(execute())
				} else {
					refusals <- func() { done(wire.NewFailure(code, "injected")) }
				}
			})
			f.appendWithoutGateway(offlineEdit)
			f.waitUntil("the change is checked and sent", func() bool { return len(refusals) == 1 })
			f.service.SetInterceptor(nil)
			f.service.ReplaceHistory(documentID, 1)
			f.service.Run(<-refusals)
			f.requireStored(storedEdit)
		})
	}
}

func TestConnectionDoesNotContinueAClientIDOfAnotherHistory(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	sendUpdate := func(update []byte) {
		author := f.connectClient()
		author.sendMessage(yjs.MessageUpdate, update)
		author.closeSocket()
		f.waitForRelease()
	}
	kept, later := encodeInsertion(1, 0, "a"), encodeInsertion(3, 0, "c")
	sendUpdate(kept)
	sendUpdate(encodeInsertion(2, 0, "b"))
	f.service.ReplaceHistory(documentID, 1)
	sendUpdate(later)
	f.requireStored(kept, later)
}
