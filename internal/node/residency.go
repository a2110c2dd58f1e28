package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/node/eventloop"
)

// queueResidency implements pending.Residency.
type queueResidency struct{ *node }

func (r queueResidency) SatisfiesResidency(label string) bool { return r.env.SatisfiesResidency(label) }

func (r queueResidency) HasForeignDocument() bool { return r.fabric.HasForeignDocument() }

func (r queueResidency) ForwardUpdates(ctx context.Context, group location.Group, updates *wire.ForwardedUpdates) error {
	refusal, err := eventloop.Call(ctx, r.loop, func(done func(error)) { r.fabric.ForwardUpdates(group, updates, done) })
	return cmp.Or(err, refusal)
}

// queueForwardedUpdates implements fabric.Config.QueueUpdates.
func (n *node) queueForwardedUpdates(updates *wire.ForwardedUpdates, done func(error)) {
	queue := n.yjsQueue.Load()
	if queue == nil {
		done(errors.New("it is starting"))
		return
	}
	go func() {
		err := queue.AcceptForwarded(n.storeCtx, updates)
		n.loop.Admission().Post(admission.Edit, func() { done(err) })
	}()
}
