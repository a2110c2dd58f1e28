package protocol

import (
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// vectorEntryBytes is the memory of an entry in a map that has just grown. Its encoding may have only 3 bytes.
	vectorEntryBytes = 40
	// maxUnreservedEntries take less memory than the session that holds them.
	maxUnreservedEntries = 32
)

// ReserveVector returns the reservation, which may be nil, for a client's state vector that outlasts its message.
func ReserveVector(gate *capacity.Gate, vector yjs.StateVector) (*capacity.Reservation, *protocol.Error) {
	if len(vector) <= maxUnreservedEntries {
		return nil, nil
	}
	memory := gate.NewReservation(admission.Read)
	return memory, memory.TryResize(len(vector) * vectorEntryBytes)
}
