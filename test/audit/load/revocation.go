package load

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/test/audit/history"
)

const codeTokenRevoked = "token_revoked"

// revokedUser is a subject whose tokens are revoked for one document.
type revokedUser struct {
	*workload
	document, subject string
	// oldToken was issued before the revocation.
	oldToken string
}

// runRevocation revokes a subject that has a session in each protocol. It then uses the subject's tokens until ctx ends, less and less often.
func (w *workload) runRevocation(ctx context.Context) {
	u := &revokedUser{workload: w, document: w.prefix + w.generateName("revoked"), subject: w.generateName("user")}
	w.callUntilDefinite(newOperation(history.Create, u.document))
	u.oldToken = u.signToken()
	for _, protocol := range []string{history.Native, history.Yjs, history.Hocuspocus} {
		w.tasks.Go(func() { u.holdSessions(protocol) })
	}
	time.Sleep(w.drawDuration(time.Second))
	newToken := ""
	if u.revokeTokens() == 1 { // An abandoned attempt may still revoke a later token.
		newToken = u.signToken()
	}
	for interval := 100 * time.Millisecond; w.sleepAround(ctx, interval); interval = min(2*interval, 4*time.Second) {
		covered, uncovered, renewed := newSeqRead(u.document), newSeqRead(w.selectHotDocument()), newSeqRead(u.document)
		if w.drawBoolean(0.3) {
			covered = newHTTPOperation(history.Append, u.document)
			covered.body = generateData(w.generateName("revoked"))
		}
		covered.token, covered.HasOldToken, uncovered.token, renewed.token = u.oldToken, true, u.oldToken, newToken
		for _, request := range []operation{covered, uncovered, renewed} {
			w.tasks.Go(func() { w.callOnce(w.selectNode(), w.selectProtocol(request), request) })
		}
	}
}

func (u *revokedUser) signToken() string {
	token, err := u.SignToken(u.subject)
	if err != nil {
		u.recordEvent(history.Event{Kind: history.Closed, Request: history.Request{Document: u.document}, Response: newMalformedResponse(err.Error())})
	}
	return token
}

// revokeTokens repeats the request until it has a result.
func (u *revokedUser) revokeTokens() (attemptCount int) {
	request := newOperation(history.Revoke, u.document)
	request.body, _ = json.Marshal(map[string]string{"subject": u.subject, "prefix": u.document})
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline); time.Sleep(retryDelay) {
		attemptCount++
		if response := u.callOnce(u.selectNode(), history.HTTP, request); response.IsDefinite() {
			break
		}
	}
	return attemptCount
}

// holdSessions reconnects until a node names the revocation. It never leaves a silent node, which must end the session when it resumes.
func (u *revokedUser) holdSessions(protocol string) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*operationTimeout)
	defer cancel()
	for isRevoked := false; !isRevoked && u.sleepAround(ctx, retryDelay); {
		node := u.selectNode()
		event := u.beginEvent(node, protocol, newOperation(history.TokenSession, u.document))
		event.Subscriber, event.HasOldToken = u.subject, true
		wasOpen, cause := u.holdSession(ctx, node, protocol)
		if wasOpen {
			u.recordEvent(event)
		}
		if isRevoked = strings.HasPrefix(cause, codeTokenRevoked); isRevoked {
			event.Error = &history.Error{Code: codeTokenRevoked}
			u.recordEvent(event)
		}
	}
}

// holdSession returns whether the node opened the session, and its reason for ending or refusing it.
func (u *revokedUser) holdSession(ctx context.Context, node Node, protocol string) (wasOpen bool, cause string) {
	connection, err := u.openSession(node, protocol)
	if err != nil {
		return false, ""
	}
	defer connection.close()
	defer context.AfterFunc(ctx, func() { _ = connection.connection.CloseNow() })()
	for message := range connection.messages {
		isOpen, cause := decodeSessionState(protocol, message)
		if wasOpen = wasOpen || isOpen; cause != "" {
			return wasOpen, cause
		}
	}
	closure, _ := errors.AsType[websocket.CloseError](connection.err)
	return wasOpen, closure.Reason
}

func (u *revokedUser) openSession(node Node, protocolName string) (*socket, error) {
	if protocolName != history.Native {
		return dialYjs(node, protocolName, u.document, u.oldToken)
	}
	connection, err := dialNative(node)
	if err == nil {
		open := &protocol.Open{DocumentId: u.document, ClientId: u.generateName("viewer"), Token: u.oldToken}
		connection.sendFrame(&protocol.ClientMessage{Id: 1, Body: &protocol.ClientMessage_Open{Open: open}})
	}
	return connection, err
}

// decodeSessionState reports whether message shows an open session, and any reason for its end.
func decodeSessionState(protocol string, message []byte) (isOpen bool, cause string) {
	if protocol == history.Native {
		for _, part := range decodeFrame(message) {
			isOpen, cause = isOpen || part.GetOpened() != nil, cause+part.GetClosed().GetCode()+part.GetGoAway().GetCode()
		}
		return isOpen, cause
	}
	d := &decoder{data: message}
	if protocol == history.Hocuspocus {
		d.readBytes()
	}
	messageType := d.readNumber()
	if protocol == history.Hocuspocus && messageType == messageAuth && d.readNumber() == authDenied {
		return false, string(d.readBytes())
	}
	return messageType == messageSync, ""
}
