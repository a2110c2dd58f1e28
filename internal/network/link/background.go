package link

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// backgroundSliceSize messages take about a third of a millisecond.
	backgroundSliceSize = 12
	// maxBackgroundCount bounds a backgroundQueue. Further messages are delivered at once, which slows their connection down.
	maxBackgroundCount = 4096
)

// backgroundQueue holds the messages of a control connection that no client waits for. They are delivered in the class Repair,
// so the steps of thousands of repairs do not delay the edits that arrive behind them.
type backgroundQueue struct {
	messages []*wire.Message
	// keyCounts has the number of messages for each of their keys. It is nil unless deliverBackground is due.
	keyCounts map[string]int
}

func isBackground(message *wire.Message) bool {
	return message.GetRaft().GetIsBackground() || message.GetSignal().GetIsBackground() || message.GetChunk().GetHeader().GetIsBackground()
}

// receiveMessage queues a background message, and delivers any other after the queued ones of its key.
func (c *connection) receiveMessage(message *wire.Message) {
	q := &c.background
	if isBackground(message) && !c.isBulk() && len(q.messages) < maxBackgroundCount {
		if q.keyCounts == nil {
			q.keyCounts = map[string]int{}
			c.manager.env.Admission.Post(admission.Repair, c.deliverBackground)
		}
		q.messages = append(q.messages, message)
		q.keyCounts[message.Key]++
		return
	}
	for _, earlier := range q.takeKey(message.Key) {
		c.deliverIfOpen(earlier)
	}
	c.deliverIfOpen(message)
}

// deliverIfOpen drops the messages of a boot that has been superseded or removed, because that closes its connections.
func (c *connection) deliverIfOpen(message *wire.Message) {
	if !c.isClosed() && c.manager.localBoot.phase < bootSuperseded {
		c.peer.deliverMessage(c, message)
	}
}

func (c *connection) deliverBackground() {
	q := &c.background
	c.manager.local.runCallbacks()
	for range backgroundSliceSize {
		if len(q.messages) == 0 {
			break
		}
		message := q.messages[0]
		q.messages[0], q.messages = nil, q.messages[1:]
		if q.keyCounts[message.Key]--; q.keyCounts[message.Key] == 0 {
			delete(q.keyCounts, message.Key)
		}
		c.deliverIfOpen(message)
	}
	if len(q.messages) > 0 {
		c.manager.env.Admission.Post(admission.Repair, c.deliverBackground)
	} else {
		*q = backgroundQueue{}
	}
}

// takeKey removes the messages of key and returns them in order. They are usually among the last ones.
func (q *backgroundQueue) takeKey(key string) []*wire.Message {
	count := q.keyCounts[key]
	if count == 0 {
		return nil
	}
	delete(q.keyCounts, key)
	taken := make([]*wire.Message, count)
	for index := len(q.messages) - 1; count > 0; index-- {
		if q.messages[index].Key == key {
			count--
			taken[count] = q.messages[index]
			q.messages = slices.Delete(q.messages, index, index+1)
		}
	}
	return taken
}
