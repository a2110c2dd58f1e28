package room

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/serving/service"
)

// nativeSession is the session of a Yjs client of the native protocol.
type nativeSession struct {
	service.Session
	handler *Handler
	options service.OpenOptions
	// referenceCount counts the unfinished appends, and one more until Close.
	referenceCount atomic.Int64

	mutex    sync.Mutex
	presence yprotocol.Lease
}

// OpenSession is Service.Open for a Yjs client of the native protocol. It calls
// listener.HandlePresence on any goroutine. The caller closes the session once.
func (h *Handler) OpenSession(options service.OpenOptions, listener service.Listener) service.Session {
	if options.Editor {
		listener = markingListener{listener, h, options.DocumentID}
	}
	s := &nativeSession{Session: h.config.Service.Open(options, listener), handler: h, options: options}
	s.presence = yprotocol.Lease{
		Timeout: h.config.Limits.AwarenessTimeout, Mutex: &s.mutex,
		RequestRenewal: func() {
			listener.HandlePresence([]*wire.Presence{{ClientId: options.ClientID, Subject: options.Subject, Removed: true}})
		},
		Expire: func() { s.Session.SetPresence(nil) },
	}
	s.referenceCount.Store(1)
	if options.Editor {
		h.config.Compaction.AddWriter(options.DocumentID)
	}
	return s
}

// Append stores the edits before the first invalid one. If that is the first, it calls done before it returns.
func (s *nativeSession) Append(edits *wire.Append, done func(*wire.Response)) {
	validCount, refusal := s.countValidEdits(edits.Edits)
	if validCount == 0 {
		done(&wire.Response{Error: refusal})
		return
	}
	edits.Edits, edits.Flags = edits.Edits[:validCount], compaction.GetAppendFlags(s.options.KeepsDeleted)
	s.referenceCount.Add(1)
	s.Session.Append(edits, func(response *wire.Response) {
		response.Error = cmp.Or(response.Error, refusal)
		done(response)
		s.releaseReference()
	})
}

func (s *nativeSession) countValidEdits(edits [][]byte) (int, *wire.Error) {
	for index, data := range edits {
		release := s.handler.config.Compaction.AdmitInput(len(data))
		_, err := yjs.ParseClientUpdate(data)
		release()
		if err != nil && len(data) > 0 {
			return index, wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_YJS_UPDATE, "the edit is an %v", err)
		}
	}
	return len(edits), nil
}

func (s *nativeSession) SetPresence(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if data == nil {
		s.presence.Stop()
	} else {
		s.presence.Renew()
	}
	s.Session.SetPresence(data)
}

func (s *nativeSession) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.presence.Stop()
	s.Session.Close()
	s.releaseReference()
}

func (s *nativeSession) releaseReference() {
	if s.referenceCount.Add(-1) == 0 && s.options.Editor {
		s.handler.config.Compaction.RemoveWriter(s.options.DocumentID)
	}
}

// markingListener is the listener of a Yjs writer of the native protocol.
type markingListener struct {
	service.Listener
	handler    *Handler
	documentID string
}

func (l markingListener) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	l.handler.config.Compaction.MarkYjsDocument(l.documentID, head)
	l.Listener.HandleOpened(head, route)
}

func (l markingListener) HandlePresenceRefusal(failure *protocol.Error) {
	service.ReportPresenceRefusal(l.Listener, failure)
}

func (l markingListener) HandleBroadcast(message *wire.Broadcast) {
	service.DeliverBroadcast(l.Listener, message)
}
