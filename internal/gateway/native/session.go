package native

import (
	"cmp"
	"sync/atomic"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// maxRouteTokenBytes is far above the size of any token that the fabric issues.
const maxRouteTokenBytes = 4 << 10

// openBytes is the memory of a session and of its first read. Once it is open, the measured heap includes it.
const openBytes = 8 << 10

// session is one open document. Unless noted, its methods require connection.mutex.
type session struct {
	connection              *connection
	id                      uint32
	documentID, clientID    string
	permission              auth.Permission
	isYjs, acceptsFragments bool
	handle                  service.Session
	grant                   *auth.Grant
	stopWatch               func()
	// subject and tenant are those of the first token. They are constant once the session is open.
	subject string
	tenant  admission.Tenant
	// lastPlacement is the one that the client last received. The event loop owns it.
	lastPlacement *protocol.Placement
	echo          echoHold
	// catchUp is nil once the first page is known to need no merge, or that has started. The event loop owns it.
	catchUp *catchUp
	merge   mergeProgress
	// openedSeq is the seq of Opened. The event loop owns it.
	openedSeq uint64
	// isOpening is set from the admission of the Open until its answer, and its merged page if it gets one. Any goroutine may clear it.
	isOpening atomic.Bool
	// vectorMemory, which may be nil, covers catchUp.vector while isOpening is set.
	vectorMemory *capacity.Reservation
	// refusal, unless it is nil, answered the last Append, whose edits ended before refusedEnd.
	refusal    *protocol.Error
	refusedEnd uint64
}

func (c *connection) handleOpen(id uint32, open *protocol.Open) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := &session{connection: c, id: id, documentID: open.DocumentId, clientID: open.ClientId, permission: auth.Read, isYjs: open.GetYjs()}
	s.acceptsFragments = open.GetAcceptsFragments()
	if open.Editor {
		s.permission = auth.Write
	}
	vector, failure := parseStateVector(open)
	failure = cmp.Or(protocol.ValidateDocumentID(open.DocumentId), protocol.ValidateClientID(open.ClientId), checkFields(open), failure)
	if len(c.sessions) >= maxSessions {
		failure = protocol.NewError(protocol.CodeTooManySessions, "the connection has reached its limit of %d sessions", maxSessions)
	}
	if open.GetKeepDeleted() && (!open.Editor || !s.isYjs) {
		failure = protocol.NewError(protocol.CodeInvalidRequest, "keep_deleted requires editor and yjs")
	}
	if open.Residency != nil && !open.Editor {
		failure = protocol.NewError(protocol.CodeInvalidRequest, "residency requires editor")
	}
	if failure == nil {
		failure = c.spillOpen()
	}
	if failure == nil {
		failure = s.authorizeToken(open.Token)
	}
	var residency *wire.Residency
	if failure == nil && open.Editor {
		if residency, failure = s.grant.ResolveResidency(open.Residency); failure != nil {
			s.stopWatch()
		}
	}
	if failure != nil {
		s.sendClosed(failure)
		return
	}
	if refusal := s.admitOpen(open.Editor && open.GetHasEdits(), vector); refusal != nil {
		s.stopWatch()
		s.sendClosed(refusal)
		return
	}
	s.isOpening.Store(true)
	c.busy.awaitedCount.Add(1)
	s.subject = s.grant.Subject()
	options := service.OpenOptions{
		DocumentID: open.DocumentId, ClientID: open.ClientId, Editor: open.Editor, After: open.After, SkipHistory: open.SkipHistory,
		Subject: s.subject, Tenant: s.tenant, HistoryID: open.HistoryId, KeepsDeleted: open.GetKeepDeleted(), Residency: residency,
		IsBot: s.grant.IsBot(), IsHidden: open.GetHidden(), IsProvisional: open.GetProvisional(), Elapsed: c.socket.GetInputWait(),
	}
	// Both are hints, so unusable values are dropped.
	if len(open.RouteToken) <= maxRouteTokenBytes {
		options.RouteToken = open.RouteToken
	}
	if open.SuspectedSite != "" && protocol.ValidateSiteName(open.SuspectedSite) == nil {
		options.SuspectedSite = open.SuspectedSite
	}
	s.catchUp = &catchUp{options: options, vector: vector}
	if c.sessions == nil {
		c.sessions = map[uint32]*session{} // A standby or a probe never needs it.
	}
	c.sessions[id] = s
	c.socket.SetSessionCount(len(c.sessions))
	if s.isYjs {
		s.handle = c.config.OpenYjsSession(options, s)
	} else {
		s.handle = c.config.Service.Open(options, s)
	}
}

func (s *session) admitOpen(hasEdits bool, vector yjs.StateVector) (refusal *protocol.Error) {
	class := admission.Read
	if hasEdits {
		class = admission.Edit
	}
	s.tenant = s.grant.Tenant()
	if refusal := s.connection.checkTenant(s.tenant, class); refusal != nil {
		return refusal
	}
	if s.vectorMemory, refusal = yprotocol.ReserveVector(s.connection.config.Gate, vector); refusal != nil {
		return refusal
	}
	if refusal = s.connection.config.Gate.AdmitOpen(openBytes, hasEdits); refusal != nil {
		s.vectorMemory.Release()
	}
	return refusal
}

// finishOpen runs when the Open has its answer, on any goroutine.
func (s *session) finishOpen() {
	if s.isOpening.CompareAndSwap(true, false) {
		s.connection.config.Gate.Release(admission.Read, openBytes)
		s.vectorMemory.Release()
		s.connection.busy.awaitedCount.Add(-1)
	}
}

// authorizeToken makes token the session's token, and ends the session when the token ends.
func (s *session) authorizeToken(token string) *protocol.Error {
	c := s.connection
	grant, failure := c.config.Verifier.Authorize(token, s.documentID, s.permission)
	if failure != nil || grant == s.grant {
		// A client that resends its token must not be asked again at ever shorter intervals.
		return failure
	}
	if s.grant != nil && grant.Subject() != s.subject {
		return protocol.NewError(protocol.CodePermissionDenied, "the token's subject is %q, and the session's is %q", grant.Subject(), s.subject)
	}
	if s.grant != nil {
		s.stopWatch()
	}
	s.grant = grant
	s.stopWatch = c.config.Verifier.Watch(grant, s.documentID, func() {
		c.sendMessage(&protocol.ServerMessage{
			Id: s.id, Body: &protocol.ServerMessage_TokenExpiring{TokenExpiring: &protocol.TokenExpiring{}},
		})
	}, func(failure *protocol.Error) {
		c.withSession(s.id, func(*session) {
			if s.grant == grant {
				s.endSession(failure)
			}
		})
	})
	return nil
}

func (s *session) refreshToken(refresh *protocol.RefreshToken) {
	if failure := cmp.Or(checkFields(refresh), s.authorizeToken(refresh.Token)); failure != nil {
		s.endSession(failure)
	}
}

func (s *session) setPresence(presence *protocol.SetPresence) {
	data := presence.Data
	if failure := cmp.Or(protocol.ValidatePresence(data), checkFields(presence)); failure != nil {
		s.HandlePresenceRefusal(failure)
	} else if len(data) == 0 {
		s.handle.SetPresence(nil)
	} else {
		s.handle.SetPresence(data)
	}
}

// endSession closes the session, and reports failure to the client unless it is nil.
func (s *session) endSession(failure *protocol.Error) {
	c := s.connection
	delete(c.sessions, s.id)
	c.socket.SetSessionCount(len(c.sessions))
	s.stopWatch()
	s.handle.Close()
	if s.merge.cancel != nil {
		s.merge.cancel()
	}
	s.finishOpen()
	if failure != nil {
		s.sendClosed(failure)
	}
}

func (s *session) sendClosed(failure *protocol.Error) {
	s.connection.sendAnswer(&protocol.ServerMessage{Id: s.id, Body: &protocol.ServerMessage_Closed{Closed: failure}}, failure)
}
