package check

import (
	"github.com/bivane/fabric/test/audit/history"
)

// checkRevocation requires that a revocation ends every use of an old token, and of no other. A fault may keep it from a node,
// so it is due only at the end of a recovery timeout.
func (d *document) checkRevocation() {
	sentAt, deadline := never, never
	for _, event := range d.events {
		if event.Kind == history.Revoke {
			sentAt = min(sentAt, event.Start)
		}
	}
	if revocations := d.selectSuccesses(history.Revoke); len(revocations) > 0 {
		deadline = d.findRecoveryDeadline(revocations[0].End + d.timeouts.Response)
	}
	for _, event := range d.events {
		switch isRefused := event.GetCode() == "token_revoked"; {
		case isRefused && (!event.HasOldToken || event.End < sentAt):
			d.expectTrue(false, "Revocation scope", event, "no revocation that was sent by then covers the token and the document")
		case !event.HasOldToken || !event.IsDefinite():
		case event.Kind == history.TokenSession:
			d.expectTrue(isRefused || event.End <= deadline, "Revocation ends_sessions", event, "the revocation was due at %v", deadline)
		default:
			d.expectTrue(isRefused || event.Start <= deadline, "Revocation refuses", event, "the revocation was due at %v", deadline)
		}
	}
}
