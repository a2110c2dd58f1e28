package transport

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// A starved node cannot decrypt its input, but must not answer a busy notice with another: two such nodes would
// keep each other starved (I10). So every notice fills one TLS record of noticeRecordBytes, and input whose size is
// a multiple of that counts as notices. The size is a prime, so repeated probes reach no multiple of it in practice.
const (
	noticeRecordBytes = 101
	// recordOverheadBytes is the header, content type and authentication tag of a TLS 1.3 record.
	recordOverheadBytes = 5 + 1 + 16
	noticeFrameBytes    = noticeRecordBytes - recordOverheadBytes
)

// AnswerUnread sends notice on each connection that has input which no goroutine has read, other than notices. It is
// safe for concurrent use. The input shows that the path from the peer works, and that the peer may be waiting.
func (t *Transport) AnswerUnread(notice *wire.Frame) {
	connections := t.listConnections()
	// A call may be preempted for seconds, so the next one starts with the connections that it has not reached.
	slices.SortFunc(connections, func(a, b *connection) int { return cmp.Compare(a.checkedAt.Load(), b.checkedAt.Load()) })
	now := int64(t.config.Now())
	for _, c := range connections {
		checkedAt, control := c.checkedAt.Load(), c.getControl()
		if checkedAt <= now && c.checkedAt.CompareAndSwap(checkedAt, now) && control != nil && control.CountUnreadBytes()%noticeRecordBytes != 0 {
			if err := c.sendNotice(notice); err != nil {
				c.cancel(err)
			}
		}
	}
}

func padNotice(notice *wire.Frame) *wire.Frame {
	padded := &wire.Frame{BusyDelayMs: notice.BusyDelayMs, BusyNotice: &wire.BusyNotice{StallMs: notice.BusyNotice.GetStallMs(), Padding: []byte{0}}}
	padded.BusyNotice.Padding = make([]byte, 1+noticeFrameBytes-headerBytes-padded.SizeVT())
	return padded
}

func (c *connection) sendNotice(notice *wire.Frame) error {
	return c.sendFrame(padNotice(notice), noticeFrameBytes, make([]byte, noticeFrameBytes))
}
