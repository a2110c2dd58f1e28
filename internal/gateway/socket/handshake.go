package socket

import (
	"io"
	"net/http"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

// tlsRecordType is the first byte that a TLS client sends.
const tlsRecordType = 0x16

func (c *backlogConn) Read(buffer []byte) (int, error) {
	if c.isUpgraded.Load() {
		return c.readUpgraded(buffer)
	}
	count, err := c.Stream.Read(buffer)
	if count > 0 && c.handshakeGate != nil && !c.admitHandshake(buffer[0] == tlsRecordType) {
		return 0, io.EOF
	}
	if count > 0 && !c.hasInput.Swap(true) {
		maskStrayPercents(buffer[:count])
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

// RecordProtocol tells the listener what its new connections are used for. Call it for each request.
func RecordProtocol(r *http.Request) {
	if conn, found := r.Context().Value(connKey{}).(*backlogConn); found && !conn.hasRequest {
		conn.listener.isLastHTTP.Store(r.Header.Get("Upgrade") == "")
		conn.hasRequest = true
	}
}

// TakeArrival returns what has happened to r before its handler. A second call returns zero.
func TakeArrival(r *http.Request) (arrival capacity.Arrival) {
	if conn, found := r.Context().Value(connKey{}).(*backlogConn); found {
		arrival, conn.arrival = conn.arrival, arrival
		arrival.Wait = max(arrival.Wait, time.Duration(conn.readWait.Swap(0)), conn.kernelWait)
		conn.kernelWait = 0
	}
	return arrival
}

func (c *backlogConn) waitToRead(gate *capacity.Gate) {
	c.readWait.Store(int64(gate.WaitToRead(c.getClass())))
}

func (c *backlogConn) getClass() admission.Class {
	if c.isEditing.Load() {
		return admission.Edit
	}
	return admission.Read
}

// RecordClass makes class, which is that of r, the priority of the next input on its connection.
func RecordClass(r *http.Request, class admission.Class) {
	if conn, found := r.Context().Value(connKey{}).(*backlogConn); found {
		conn.isEditing.Store(class == admission.Edit)
	}
}

// RecordClass makes class, which is that of the last request, the priority of the next input.
func (c *Conn) RecordClass(class admission.Class) { c.output.isEditing.Store(class == admission.Edit) }

// GetClass returns the priority of the next input.
func (c *Conn) GetClass() admission.Class { return c.output.getClass() }
