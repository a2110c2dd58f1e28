package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// fragmentBuffer joins the Fragments of one ServerFrame.
type fragmentBuffer struct {
	// data is nil between frames.
	data      []byte
	startedAt time.Duration
}

// joinMessages replaces the Fragments among messages with the messages that they complete, which have joinedBytes.
func (b *fragmentBuffer) joinMessages(messages []*protocol.ServerMessage, download *transfer) (joined []*protocol.ServerMessage, joinedBytes int, err error) {
	if !slices.ContainsFunc(messages, func(message *protocol.ServerMessage) bool { return message.GetFragment() != nil }) {
		return messages, 0, nil
	}
	for _, message := range messages {
		fragment := message.GetFragment()
		if fragment == nil {
			joined = append(joined, message)
			continue
		}
		totalBytes := len(b.data) + len(fragment.Data) + int(fragment.RemainingBytes)
		if totalBytes > maxServerFrameBytes {
			return nil, 0, fmt.Errorf("a ServerFrame in fragments has %d bytes, and the limit is %d", totalBytes, maxServerFrameBytes)
		}
		if b.data == nil {
			b.data, b.startedAt = make([]byte, 0, totalBytes), download.beginDownload()
		}
		if b.data = append(b.data, fragment.Data...); fragment.RemainingBytes > 0 {
			continue
		}
		frame := b.data
		b.data = nil
		if download.endDownload(b.startedAt); len(fragment.Data) > 0 {
			if joined, err = decodeFrame(joined, frame); err != nil {
				return nil, 0, fmt.Errorf("a ServerFrame in fragments is malformed: %w", err)
			}
			joinedBytes += len(frame)
		}
	}
	return joined, joinedBytes, nil
}
