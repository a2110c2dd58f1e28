package protocol

import (
	"cmp"
	"errors"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/socket"
)

// getInputFailure returns nil if err, which has ended the input of a WebSocket, is the client's close frame. After any other
// end, messages may be unread. isCounted is false for the failures of the client's link.
func getInputFailure(err error) (failure *protocol.Error, isCounted bool) {
	if errors.Is(err, socket.ErrClientClosed) {
		return nil, false
	}
	if _, isViolation := errors.AsType[ws.ProtocolError](err); isViolation {
		return protocol.NewError(protocol.CodeProtocolViolation, "%v", err), true
	}
	if refusal, isRefused := errors.AsType[*protocol.Error](err); isRefused {
		return refusal, true
	}
	return protocol.NewError(protocol.CodeUnavailable, "the input has ended without a close frame: %v", err), false
}

// CloseAfterHandover ends a WebSocket whose input has ended with inputErr. loss is nil if every update that its
// writers have sent is stored or durably queued.
//
// Nothing else sends a Yjs client the code 1000, which confirms those updates.
func CloseAfterHandover(conn *socket.Conn, inputErr error, loss *protocol.Error, countError func(*protocol.Error)) {
	failure, isCounted := getInputFailure(inputErr)
	if isCounted {
		countError(failure)
	}
	switch failure = cmp.Or(failure, loss); {
	case failure == nil:
		conn.Close(socket.CloseNormal, "")
	case IsTerminal(failure):
		conn.Close(GetTerminalCloseCode(failure), failure.Error())
	default:
		conn.Close(socket.CloseTryAgainLater, failure.Error())
	}
}
