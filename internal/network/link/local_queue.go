package link

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// localQueue holds the work that the manager postpones until its caller has returned.
type localQueue struct {
	env       *host.Environment
	callbacks []func()
	// messages are those to the loopback peer.
	messages []*wire.Message
	// timer starts another turn for the work that is left at the end of one.
	timer *host.Timer
}

func (q *localQueue) hasWork() bool { return len(q.callbacks)+len(q.messages) > 0 }

func (q *localQueue) deferCallback(callback func()) { q.callbacks = append(q.callbacks, callback) }

// runCallbacks leaves the callbacks that these defer for the next call.
func (q *localQueue) runCallbacks() {
	callbacks := q.callbacks
	q.callbacks = nil
	for _, callback := range callbacks {
		callback()
		q.env.Admission.NoteStep()
	}
}

// DeliverLocal runs deferred callbacks and delivers the queued loopback messages. It reports
// whether there were any.
func (m *Manager) DeliverLocal() bool {
	if !m.local.hasWork() {
		return false
	}
	m.local.runCallbacks()
	messages := m.local.messages
	m.local.messages = nil
	for _, message := range messages {
		m.self.deliverMessage(nil, message)
	}
	return true
}
