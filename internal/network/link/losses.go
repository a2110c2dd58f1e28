package link

import "github.com/bivane/fabric/internal/format/wire"

// lossTracker makes both ends of a link learn of each message that may have been lost. Each end counts the
// losses that it finds, and sends the counts in its hello.
type lossTracker struct {
	peer                         *Peer
	resetCount, remoteResetCount uint64
	gapCount, remoteGapCount     uint64
	// hasDiscarded means that a message found no connection, so the next one starts with a reset.
	hasDiscarded bool
}

// resetLink reports a possible loss of messages to both ends.
func (l *lossTracker) resetLink() {
	l.resetCount++
	l.peer.announceState()
	l.notifyReset()
}

func (l *lossTracker) notifyReset() {
	l.peer.manager.local.deferCallback(func() { l.peer.manager.handler.HandleReset(l.peer) })
}

// updateRemoteResetCount reports whether hello announces a new reset, and tells the handler if so.
func (l *lossTracker) updateRemoteResetCount(hello *wire.Hello) bool {
	if hello.ResetCount <= l.remoteResetCount {
		return false
	}
	l.remoteResetCount = hello.ResetCount
	l.notifyReset()
	return true
}

// reportGap tells both ends that frames from the peer were lost.
func (l *lossTracker) reportGap() {
	l.gapCount++
	l.peer.calls.failAllCalls(ErrReset)
	l.resetLink()
}

// reportDiscarded resets the link if a message has found no connection.
func (l *lossTracker) reportDiscarded() {
	if l.hasDiscarded {
		l.hasDiscarded = false
		l.resetLink()
	}
}
