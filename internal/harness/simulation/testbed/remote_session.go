package testbed

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// remoteSession carries a session over a socket. It is the client's service.Session, and the node's service.Listener.
type remoteSession struct {
	*socket
	client service.Listener

	// The remaining fields belong to the node. session is nil after a refusal or Close.
	session service.Session
	// opening is nil once the open has its answer.
	opening *exchange
	// refusal is that of the last append, which ended before refusedEnd.
	refusal    *wire.Error
	refusedEnd uint64
}

// Open implements service.Service.
func (s *socket) Open(options service.OpenOptions, listener service.Listener) service.Session {
	r := &remoteSession{socket: s, client: listener}
	s.sendRequest(0, func(e *exchange) {
		if refusal := s.admitRequest(); refusal != nil {
			e.sendAnswer(0, func() { listener.HandleError(refusal) })
			return
		}
		r.opening, options.Elapsed = e, e.inputWait
		r.session = s.mailbox.Open(options, r)
	})
	return r
}

func (r *remoteSession) finishOpen(receive func()) {
	if e := r.opening; e != nil {
		r.opening = nil
		r.releaseRequest()
		e.sendAnswer(0, receive)
	}
}

func (r *remoteSession) callSession(call func(service.Session)) {
	r.sendToNode(0, func() {
		if r.session != nil {
			call(r.session)
		}
	})
}

func (r *remoteSession) Append(edits *wire.Append, done func(*wire.Response)) {
	sizeBytes := edits.SizeVT()
	r.sendRequest(sizeBytes, func(e *exchange) {
		r.cluster.Traffic.EditCount += len(edits.Edits)
		if r.session == nil {
			e.sendAnswer(0, func() {})
			return
		}
		if r.refusal == nil || edits.FirstClientSeq != r.refusedEnd {
			r.refusal = r.convertRefusal(r.gate.AdmitEdit(sizeBytes))
		}
		r.refusedEnd = edits.FirstClientSeq + uint64(len(edits.Edits))
		if refusal := r.refusal; refusal != nil {
			e.sendAnswer(0, func() { done(&wire.Response{Error: refusal}) })
			return
		}
		edits.ElapsedMs = uint32(e.inputWait.Milliseconds())
		isAnswered := false
		if sizeBytes > capacity.MaxSmallInputBytes {
			// This is the gateway's first InProgress.
			r.cluster.AfterFunc(max(0, timeouts.GatewayDeadline-e.inputWait), func() {
				if !isAnswered {
					e.sendOutput(0, func() {})
				}
			})
		}
		r.session.Append(edits, func(response *wire.Response) {
			isAnswered = true
			r.Node.ChargeCPU(world.MessageCost)
			r.gate.ReleaseEdit(sizeBytes)
			e.sendAnswer(0, func() { done(response) })
		})
	})
}

func (r *remoteSession) RequireHistory(historyID uint64) {
	r.callSession(func(session service.Session) { session.RequireHistory(historyID) })
}

func (r *remoteSession) SetPresence(data []byte) {
	r.callSession(func(session service.Session) { session.SetPresence(data) })
}

func (r *remoteSession) SetHidden(isHidden bool) {
	r.callSession(func(session service.Session) { session.SetHidden(isHidden) })
}

func (r *remoteSession) Broadcast(message *wire.Broadcast) {
	r.callSession(func(session service.Session) { session.Broadcast(message) })
}

func (r *remoteSession) SetClientName(name string) {
	r.callSession(func(session service.Session) { session.SetClientName(name) })
}

func (r *remoteSession) Resume() { r.callSession(service.Session.Resume) }

func (r *remoteSession) Close() { r.callSession(func(service.Session) { r.endSession(func() {}) }) }

func (r *remoteSession) endSession(receive func()) {
	r.finishOpen(receive)
	r.session.Close()
	r.session = nil
}

func (r *remoteSession) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	r.Node.ChargeCPU(world.MessageCost)
	r.finishOpen(func() { r.client.HandleOpened(head, route) })
}

// HandlePage never pauses the subscription, because the client's own link is fast.
func (r *remoteSession) HandlePage(page *wire.Page) bool {
	if r.session != nil {
		r.sendToClient(page.SizeVT(), func() { r.client.HandlePage(page) })
	}
	return true
}

func (r *remoteSession) HandleRouteToken(token []byte) {
	r.sendToClient(0, func() { r.client.HandleRouteToken(token) })
}

func (r *remoteSession) IsReadyForPresence() bool { return true }

func (r *remoteSession) HandlePresence(changes []*wire.Presence) {
	r.sendToClient(0, func() { r.client.HandlePresence(changes) })
}

func (r *remoteSession) HandleError(failure *wire.Error) {
	receive := func() { r.client.HandleError(failure) }
	switch {
	case r.opening == nil:
		r.sendToClient(0, receive)
	case failure.Code == wire.ErrorCode_ERROR_CODE_OVERLOADED:
		r.endSession(receive)
	default:
		r.opening.sendOutput(0, receive)
	}
}
