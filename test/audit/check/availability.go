package check

import (
	"net/http"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// probeDelay is the time after a heal in which the recorder starts its probes.
const probeDelay = time.Second

// expectedStatuses has the documented errors that the audit's requests can cause.
var expectedStatuses = map[string]int{
	"unavailable": 503, "site_isolated": 503, "shutting_down": 503, "recovery_blocked": 503,
	"not_initialized": 503, "upload_timeout": 503, "in_progress": 503, "overloaded": 429, "disk_full": 507,
	"not_found": 404, "deleted": 410, "client_seq_gap": 409, "client_seq_reused": 409, "already_applied": 409,
	"expected_seq_mismatch": 409, "snapshot_beyond_end": 409, "move_refused": 409, "history_changed": 409,
	"client_id_taken": 403, "residency_conflict": 403, "token_revoked": 401,
}

// checkRecovery requires a prompt result for each edit that was pending at a heal or probes it.
func (d *document) checkRecovery() {
	for key, attempts := range d.attempts {
		if key.clientID == "" || d.undoneEdits[key] {
			continue
		}
		first, resolvedAt := findFirstAttempt(attempts), findResolutionTime(attempts)
		for _, heal := range d.heals {
			if first.Start < heal+probeDelay && resolvedAt > heal {
				delay := "never"
				if resolvedAt != never {
					delay, d.SlowestRecovery = (resolvedAt - heal).String(), max(d.SlowestRecovery, resolvedAt-heal)
				}
				d.expectTrue(resolvedAt-heal <= d.timeouts.Recovery, "P5 writable", first,
					"time from the heal at %v to the result: %s", heal, delay)
			}
		}
	}
}

// findResolutionTime returns the time of the edit's first ack, or without one of its first terminal error.
func findResolutionTime(attempts []*history.Event) time.Duration {
	refusedAt := never
	for _, attempt := range attempts {
		if attempt.Error == nil {
			return attempt.End
		}
		if attempt.IsDefinite() {
			refusedAt = min(refusedAt, attempt.End)
		}
	}
	return refusedAt
}

// checkDuration requires a prompt result, or from a transfer a prompt first byte. A fault may stall the rest of
// a transfer, but only until the next recovery timeout.
func (c *checker) checkDuration(event *history.Event) {
	answeredAt := event.End
	if event.FirstByteAt > 0 && event.HasTransfer() {
		answeredAt = event.FirstByteAt
		deadline := c.findRecoveryDeadline(answeredAt + c.timeouts.Response)
		c.expectTrue(event.End <= deadline, "API transfer_ends", event, "the first byte arrived at %v, and the rest was due at %v", answeredAt, deadline)
	}
	c.expectTrue(answeredAt-event.Start <= c.timeouts.Response || c.wasNodeSilent(event), "API no_hang", event,
		"the request took %v at a node that answered other requests", answeredAt-event.Start)
}

func (c *checker) checkErrors(events []*history.Event) {
	for _, event := range events {
		if event.Subscriber == "" {
			c.checkDuration(event)
		}
		refusal := event.Error
		if refusal == nil || refusal.Code == history.NoResponse || event.Kind == history.Closed && history.IsTokenEnd(refusal.Code) {
			continue
		}
		status := expectedStatuses[refusal.Code]
		isRetryable := status >= http.StatusInternalServerError || status == http.StatusTooManyRequests
		isDocumented := status != 0 && refusal.Retryable == isRetryable && (refusal.RetryAfterMS > 0) == isRetryable
		if event.Protocol == history.HTTP {
			isDocumented = isDocumented && refusal.Status == status && refusal.HasRetryHeader == isRetryable
		}
		c.expectTrue(isDocumented, "API documented_error", event, "unexpected code, status or retry hint: %+v", *refusal)
	}
}

func (c *checker) wasNodeSilent(request *history.Event) bool {
	return slices.ContainsFunc(c.silences[request.Node], func(silence *history.Event) bool {
		return silence.Start < request.End && request.Start < silence.End
	})
}
