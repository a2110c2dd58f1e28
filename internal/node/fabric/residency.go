package fabric

import (
	"errors"
	"fmt"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

// forwardingAttemptCount failure domains are tried before ForwardUpdates fails.
const forwardingAttemptCount = 3

// HasForeignDocument reports whether some document may have a residency that this node lacks. It is safe for concurrent use.
func (f *Fabric) HasForeignDocument() bool { return f.placer.Labels.HasForeignDocument() }

// ListShortLabels is placement.Placer.ListShortLabels.
func (f *Fabric) ListShortLabels() []string { return f.placer.ListShortLabels() }

// ForwardUpdates has the nearest node that may store group queue its unstored updates. That needs neither its owner nor its home shard.
func (f *Fabric) ForwardUpdates(group location.Group, updates *wire.ForwardedUpdates, done func(error)) {
	var callNext func(nodes []*wire.Node, lastError error)
	callNext = func(nodes []*wire.Node, lastError error) {
		if len(nodes) == 0 {
			done(lastError)
			return
		}
		message := &wire.Message{Body: &wire.Message_ForwardedUpdates{ForwardedUpdates: updates}}
		f.links.GetPeer(nodes[0]).Call(message, routing.GetTimeout(len(updates.Content)), func(reply *wire.Message, err error) {
			if err = wire.CheckOutcome(reply, err); err == nil {
				done(nil)
			} else {
				callNext(nodes[1:], fmt.Errorf("node %q: %w", nodes[0].Name, err))
			}
		})
	}
	nodes := f.placer.ChooseNodes(group, f.placer.ListNearbySites(group), nil, forwardingAttemptCount)
	callNext(nodes, fmt.Errorf("no node with the label %q is available", group.Residency))
}

func (f *Fabric) handleForwardedUpdates(from *link.Peer, message *wire.Message) {
	reply := func(err error) { from.Reply(message, wire.NewOutcome(err)) }
	if f.config.QueueUpdates == nil || f.overlay.LocalNode().Draining {
		reply(errors.New("it takes no updates"))
	} else {
		f.config.QueueUpdates(message.GetForwardedUpdates(), reply)
	}
}
