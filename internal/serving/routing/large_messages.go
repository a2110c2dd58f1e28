package routing

import "time"

const backlogPollInterval = 10 * time.Millisecond

// holdRequest reports whether pending waits for capacity on the link. Appends stay in order.
func (t *route) holdRequest(pending *pendingRequest) bool {
	isAppend := pending.request.GetAppend() != nil
	isHeld := isAppend && t.isAppendHeld || t.target.IsBacklogged(pending.sizeBytes) && !t.target.IsSuspected()
	if isHeld {
		t.isAppendHeld = t.isAppendHeld || isAppend
		t.retryTimer.RunWithin(backlogPollInterval)
	}
	return isHeld
}
