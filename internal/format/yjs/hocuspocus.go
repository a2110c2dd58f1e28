package yjs

import "fmt"

// The messages that the Hocuspocus protocol adds to those of y-websocket.
const (
	// MessageToken carries a client's token, or asks the client for one.
	MessageToken MessageType = iota + MessageDenied + 1
	// MessageAuthenticated carries the scope of an accepted token.
	MessageAuthenticated
	// MessageStateless carries a text that is not stored.
	MessageStateless
	// MessageClose ends one document of a WebSocket. A server's carries the reason.
	MessageClose
	// MessageSyncStatus lowers the client's count of unsynced changes. It has no payload.
	MessageSyncStatus
)

// The integer that follows the address in a Hocuspocus message, and the subtypes of protocolAuth.
const (
	hocuspocusStateless  = 5
	hocuspocusClose      = 7
	hocuspocusSyncStatus = 8

	hocuspocusToken         = 0
	hocuspocusDenied        = 1
	hocuspocusAuthenticated = 2
)

// HocuspocusMessage is a message of a Hocuspocus client. Its slices refer to the parsed data.
type HocuspocusMessage struct {
	// Address is the document's name, and with the provider's option sessionAwareness also a NUL and a session ID.
	Address []byte
	Type    MessageType
	Payload []byte
}

// ParseHocuspocusMessage does not validate the payload of a sync or awareness message.
func ParseHocuspocusMessage(data []byte) (message HocuspocusMessage, err error) {
	d := decoder{data: data}
	message.Address = d.readBytes()
	bodyOffset := d.offset
	switch protocol := d.readUint(); {
	case d.err != nil:
	case protocol == protocolAuth:
		if subtype := d.readUint(); subtype != hocuspocusToken {
			d.fail("unknown auth message type %d", subtype)
		}
		// Version 4 appends its version.
		message.Type, message.Payload, d.offset = MessageToken, d.readString(), len(data)
	case protocol == hocuspocusStateless:
		message.Type, message.Payload = MessageStateless, d.readString()
	case protocol == hocuspocusClose:
		message.Type, d.offset = MessageClose, len(data)
	default:
		message.Type, message.Payload, err = ParseMessage(data[bodyOffset:])
		return message, err
	}
	if err := d.finish(); err != nil {
		return HocuspocusMessage{}, fmt.Errorf("invalid Hocuspocus message: %w", err)
	}
	return message, nil
}

// SplitHocuspocusOutput divides a server's message. denial is the reason of a MessageDenied, and otherwise nil. All are nil without an address.
func SplitHocuspocusOutput(data []byte) (address, body, denial []byte) {
	d := decoder{data: data}
	if address = d.readBytes(); d.err != nil {
		return nil, nil, nil
	}
	if body = data[d.offset:]; d.readUint() == protocolAuth && d.readUint() == hocuspocusDenied {
		denial = d.readBytes()
	}
	return address, body, denial
}

// EncodeHocuspocusAddress returns the bytes that start each message for address.
func EncodeHocuspocusAddress(address string) []byte {
	return append(appendUints(nil, uint64(len(address))), address...)
}

// EncodeHocuspocusHeader returns the bytes between the address of a server's message and a payload of payloadBytes.
func EncodeHocuspocusHeader(messageType MessageType, payloadBytes int) []byte {
	switch messageType {
	case MessageToken:
		return []byte{protocolAuth, hocuspocusToken}
	case MessageDenied:
		return appendUints(nil, protocolAuth, hocuspocusDenied, uint64(payloadBytes))
	case MessageAuthenticated:
		return appendUints(nil, protocolAuth, hocuspocusAuthenticated, uint64(payloadBytes))
	case MessageStateless:
		return appendUints(nil, hocuspocusStateless, uint64(payloadBytes))
	case MessageClose:
		return appendUints(nil, hocuspocusClose, uint64(payloadBytes))
	case MessageSyncStatus:
		return []byte{hocuspocusSyncStatus, 1}
	default:
		return EncodeMessageHeader(messageType, payloadBytes)
	}
}
