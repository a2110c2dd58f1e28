package host

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// AnswerProbe returns the busy notice that answers frame, or nil. A host calls it outside the event loop,
// before it queues frame, so that the length of that queue cannot make the node look failed (I10).
func AnswerProbe(controller *admission.Controller, frame *wire.Frame) *wire.Frame {
	if !frame.Ping {
		return nil
	}
	stall := controller.GetStallDuration()
	delay := max(controller.GetDelay(admission.Control), stall)
	if delay < timeouts.BusyDelay {
		return nil
	}
	return NewBusyNotice(delay, stall)
}

// NewBusyNotice returns the notice of a node whose input waits for delay, and whose loop has made no progress for stall.
func NewBusyNotice(delay, stall time.Duration) *wire.Frame {
	return &wire.Frame{
		BusyDelayMs: uint32(delay.Milliseconds()),
		BusyNotice:  &wire.BusyNotice{StallMs: uint32(stall.Milliseconds())},
	}
}
