package world

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// staleDeliveryProbability is the chance that a frame carries one delayed or duplicated message.
const staleDeliveryProbability = 0.25

// MessageFaults are faults that TCP hides but that the protocols tolerate. A message is lost only
// with its whole frame or connection, so a receiver that numbers frames can detect every loss.
type MessageFaults struct {
	// DropProbability is the chance that a frame is dropped.
	DropProbability float64
	// DelayProbability is the chance that a message of a dropped frame may arrive in a later frame.
	DelayProbability float64
	// DuplicateProbability is the chance that a message may arrive again in a later frame.
	DuplicateProbability float64
	// ReorderProbability is the chance that a message moves to the end of the next frame in flight
	// on its connection, or of its own frame if there is none.
	ReorderProbability float64
}

func (e *endpoint) delayMessages(dropped *wire.Frame) {
	w := e.boot.node.world
	for _, message := range dropped.Messages {
		if w.DrawBool(w.MessageFaults.DelayProbability) {
			e.stale = append(e.stale, message)
		}
	}
}

func (e *endpoint) applyMessageFaults(frame *wire.Frame) {
	w := e.boot.node.world
	faults := w.MessageFaults
	if faults == (MessageFaults{}) && len(e.reordered) == 0 {
		return
	}
	var moved []*wire.Message
	messages := frame.Messages[:0]
	for _, message := range frame.Messages {
		if w.DrawBool(faults.DuplicateProbability) {
			e.stale = append(e.stale, message.CloneVT())
			if w.OnDuplicate != nil {
				w.OnDuplicate(message)
			}
		}
		if w.DrawBool(faults.ReorderProbability) {
			moved = append(moved, message)
		} else {
			messages = append(messages, message)
		}
	}
	messages, e.reordered = append(messages, e.reordered...), moved
	if e.undeliveredFrameCount == 0 {
		messages, e.reordered = append(messages, moved...), nil
	}
	if len(e.stale) > 0 && w.DrawBool(staleDeliveryProbability) {
		index := w.Random.IntN(len(e.stale))
		messages = append(messages, e.stale[index])
		e.stale = slices.Delete(e.stale, index, index+1)
	}
	frame.Messages = messages
}
