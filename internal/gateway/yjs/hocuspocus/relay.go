package hocuspocus

import (
	"bytes"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

// relay carries the channels of one WebSocket whose documents have one label, which this node lacks.
//
// A channel has a new address upstream, so nothing that is in flight reaches a later channel of the same document.
// Only this node sees the messages of all channels, so it classifies them, and sends the result with each.
type relay struct {
	upstream *proxy.Upstream

	mutex sync.Mutex
	// channels is indexed by the upstream address.
	channels   map[string]*channel
	lastSerial int
}

// relayedChannel is the part of a channel whose room is on another node.
type relayedChannel struct {
	relay   *relay
	address string
}

// findRelay dials unless the WebSocket has a relay for label.
func (m *multiplexer) findRelay(label, documentID string) (*relay, *protocol.Error) {
	if m.isProxied {
		return nil, problem.FromWire(room.NewForeignError(label))
	}
	found, err, _ := m.relayDials.Do(label, func() (any, error) {
		if existing, isOpen := m.relays.Load(label); isOpen {
			return existing, nil
		}
		upstream, failure := m.config.Proxy.Dial(m.conn.Context(), proxy.Request{
			Label: label, DocumentID: documentID, URL: url.URL{Path: Path, RawQuery: m.rawQuery},
		})
		if failure != nil {
			return nil, failure
		}
		opened := &relay{upstream: upstream, channels: map[string]*channel{}}
		upstream.Start(proxy.Client{Conn: m.conn, Deliver: opened.deliverMessage, ReceiptMutex: &m.receiptMutex})
		m.relays.Store(label, opened)
		return opened, nil
	})
	if err != nil {
		return nil, err.(*protocol.Error) //nolint:errorlint // The function above returns no other.
	}
	return found.(*relay), nil
}

// finishRelays follows the end of every channel, and returns after the handovers of the other nodes.
func (m *multiplexer) finishRelays() {
	var handovers sync.WaitGroup
	for _, open := range m.relays.Range {
		handovers.Go(func() { m.recordLoss(open.(*relay).upstream.Finish()) })
	}
	handovers.Wait()
}

func (r *relay) openChannel(c *channel, options room.ClientOptions) *relayedChannel {
	r.mutex.Lock()
	r.lastSerial++
	opened := &relayedChannel{r, options.DocumentID + "\x00" + strconv.Itoa(r.lastSerial)}
	r.channels[opened.address] = c
	r.mutex.Unlock()
	opened.sendInput(input{message: message{yjs.MessageToken, []byte(options.Token)}})
	return opened
}

func (c *relayedChannel) sendInput(received input) {
	c.relay.upstream.Send(encodeRelayHeader(c.address, received), received.payload)
}

func (c *relayedChannel) closeChannel() {
	c.relay.mutex.Lock()
	delete(c.relay.channels, c.address)
	c.relay.mutex.Unlock()
	c.sendInput(input{message: message{messageType: yjs.MessageClose}})
}

func (r *relay) deliverMessage(data []byte) {
	address, body, denial := yjs.SplitHocuspocusOutput(data)
	r.mutex.Lock()
	c := r.channels[string(address)]
	r.mutex.Unlock()
	switch {
	case c == nil:
	case denial != nil:
		code, description, _ := strings.Cut(string(denial), ": ")
		c.Refuse(protocol.NewError(code, "%s", description))
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch {
		case c.phase == phaseClosed:
		case bytes.Equal(body, encodedAck):
			c.sendAck()
		default:
			c.multiplexer.replay.begin()
			c.SendDelivery(c.prefix, body)
		}
	}
}

// A relayed message has its type, its flags, the length of its address in two bytes, that address, and its payload.
const relayHeaderBytes = 4

const (
	flagIsCounted = 1 << iota
	flagCompletesSync
	flagResetsCount
	flagDefersSync
	flagMayBeQueued
)

func encodeRelayHeader(address string, received input) []byte {
	var flags byte
	for index, isSet := range [...]bool{received.acks.count > 0, received.acks.completesSync, received.resetsCount, received.defersSync, received.mayBeQueued} {
		if isSet {
			flags |= 1 << index
		}
	}
	return append([]byte{byte(received.messageType), flags, byte(len(address) >> 8), byte(len(address))}, address...)
}

// receiveRelayed is the other end of relayedChannel.sendInput.
func (m *multiplexer) receiveRelayed(data []byte) error {
	if len(data) < relayHeaderBytes || len(data) < relayHeaderBytes+(int(data[2])<<8|int(data[3])) {
		return protocol.NewError(protocol.CodeProtocolViolation, "a relayed message has only %d bytes", len(data))
	}
	flags, addressEnd := data[1], relayHeaderBytes+(int(data[2])<<8|int(data[3]))
	address, received := data[relayHeaderBytes:addressEnd], input{
		message:     message{yjs.MessageType(data[0]), data[addressEnd:]},
		acks:        ackRun{count: int(flags & flagIsCounted), completesSync: flags&flagCompletesSync != 0},
		resetsCount: flags&flagResetsCount != 0, defersSync: flags&flagDefersSync != 0, mayBeQueued: flags&flagMayBeQueued != 0,
	}
	if target := m.findChannel(address); target != nil {
		received.mayCrossAck = received.resetsCount && m.receipts.isAwaited(target.address)
		target.receiveInput(received)
	} else if received.messageType == yjs.MessageToken {
		if _, failure := m.openChannel(string(address), string(received.payload)); failure != nil {
			m.refuseAddress(string(address), failure)
		}
	} else {
		m.discardMessage(received.message)
	}
	return nil
}
