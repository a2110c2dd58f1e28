package yjs

import (
	"encoding/binary"
	"fmt"
)

// MessageType identifies a message of the y-websocket protocol.
type MessageType int

// The first three values equal the subtypes of a sync message.
const (
	// MessageSyncStep1 carries a state vector and requests a MessageSyncStep2.
	MessageSyncStep1 MessageType = iota
	// MessageSyncStep2 carries the update that the requester lacks.
	MessageSyncStep2
	// MessageUpdate carries an incremental update.
	MessageUpdate
	// MessageAwareness carries an awareness update.
	MessageAwareness
	// MessageQueryAwareness requests all awareness states. It has no payload.
	MessageQueryAwareness
	// MessageDenied carries a text for the client, which y-websocket logs as a warning.
	MessageDenied
)

// MaxMessageHeaderBytes bounds the size of a message without its payload.
const MaxMessageHeaderBytes = 2 + binary.MaxVarintLen64

// The first integer of a message.
const (
	protocolSync           = 0
	protocolAwareness      = 1
	protocolAuth           = 2
	protocolQueryAwareness = 3
)

// authDenied is the only subtype of protocolAuth.
const authDenied = 0

// ParseMessage returns the type and the unvalidated payload of a message.
func ParseMessage(data []byte) (messageType MessageType, payload []byte, err error) {
	d := decoder{data: data}
	switch protocol := d.readUint(); protocol {
	case protocolSync:
		subtype := d.readUint()
		if subtype > uint64(MessageUpdate) {
			d.fail("unknown sync message type %d", subtype)
		}
		messageType, payload = MessageType(subtype), d.readBytes()
	case protocolAwareness:
		messageType, payload = MessageAwareness, d.readBytes()
	case protocolAuth:
		if subtype := d.readUint(); subtype != authDenied {
			d.fail("unknown auth message type %d", subtype)
		}
		messageType, payload = MessageDenied, d.readString()
	case protocolQueryAwareness:
		messageType = MessageQueryAwareness
	default:
		d.fail("unknown message type %d", protocol)
	}
	if err := d.finish(); err != nil {
		return 0, nil, fmt.Errorf("invalid y-websocket message: %w", err)
	}
	return messageType, payload, nil
}

// EncodeMessageHeader returns the bytes that precede a payload of payloadBytes.
func EncodeMessageHeader(messageType MessageType, payloadBytes int) []byte {
	switch messageType {
	case MessageQueryAwareness:
		return []byte{protocolQueryAwareness}
	case MessageDenied:
		return appendUints(nil, protocolAuth, authDenied, uint64(payloadBytes))
	case MessageAwareness:
		return appendUints(nil, protocolAwareness, uint64(payloadBytes))
	default:
		return appendUints(nil, protocolSync, uint64(messageType), uint64(payloadBytes))
	}
}
