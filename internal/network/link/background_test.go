package link_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

func newBackgroundMessage(key string) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Raft{Raft: &wire.RaftMessage{IsBackground: true}}}
}

func (p *process) sendMessages(to *process, messages ...*wire.Message) {
	p.runTurn(func() {
		for _, message := range messages {
			p.getLink(to).Send(message)
		}
	})
}

func (p *process) listKeys() (keys string) {
	for _, message := range p.messages {
		if keys += message.Key; message.GetRaft() == nil {
			keys += "!"
		}
	}
	return keys
}

func TestBackgroundMessagesAreOvertakenOnlyByThoseOfOtherKeys(t *testing.T) {
	n, a, b := startPair(t)
	a.sendMessages(b, newBackgroundMessage("x"), newBackgroundMessage("y"), newBackgroundMessage("z"), newBackgroundMessage("y"),
		newMessage("w", ""), newMessage("y", ""), newBackgroundMessage("w"))
	n.runFor(time.Second)
	require.Equal(t, "w!yyy!xzw", b.listKeys())
}

func TestQueuedBackgroundMessagesOfARemovedNodeAreDropped(t *testing.T) {
	n, a, b := startPair(t)
	b.onMessage = func() {
		b.env.Admission.Post(admission.Control, func() { b.SetAdmission(func(*wire.Node) error { return errors.New("removed") }) })
	}
	a.sendMessages(b, newBackgroundMessage("x"), newMessage("y", ""))
	n.runFor(time.Second)
	require.Equal(t, "y!", b.listKeys())
}
