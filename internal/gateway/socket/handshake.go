package socket

import (
	"io"
	"net/http"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
)

// tlsRecordType is the first byte that a TLS client sends.
const tlsRecordType = 0x16

func (c *backlogConn) Read(buffer []byte) (int, error) {
	count, err := c.Stream.Read(buffer)
	if count > 0 && c.handshakeGate != nil && !c.admitHandshake(buffer[0] == tlsRecordType) {
		return 0, io.EOF
	}
	return count, err
}

// admitHandshake returns false if the connection must be closed unanswered. With TLS, a refusal would cost
// as much as the handshake that it refuses.
func (c *backlogConn) admitHandshake(isTLS bool) bool {
	gate := c.handshakeGate
	c.handshakeGate = nil
	peer := getPeerState(c.Stream)
	if isTLS && peer.hasClosed {
		return false
	}
	c.arrival = gate.AdmitHandshake(peer.idleTime)
	// A node that is short only of memory, or that hangs, has the CPU time to say so.
	return !isTLS || !getPeerState(c.Stream).hasClosed && (c.arrival.IsAdmitted || !gate.IsBusy() || gate.IsHung())
}

// TakeArrival returns what has happened to r before its handler. A second call returns zero.
func TakeArrival(r *http.Request) (arrival capacity.Arrival) {
	if conn, found := r.Context().Value(connKey{}).(*backlogConn); found {
		arrival, conn.arrival = conn.arrival, arrival
		arrival.Wait = max(arrival.Wait, time.Duration(conn.readWait.Swap(0)))
	}
	return arrival
}
