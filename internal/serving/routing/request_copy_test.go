package routing

import (
	"testing"

	"github.com/bivane/fabric/internal/format/wire/wiretest"
)

func TestAttemptKeepsEveryFieldThatIsNotSetForEachHop(t *testing.T) {
	wiretest.RequireCopiedFields(t, CopyRequest,
		"from_gateway", "generation", "epoch", "configuration_index", "relayed", "forward_count", "entry_site", "group_id", "route_token",
		"has_abandoned_attempt", "elapsed_ms", "share_wait_ms", "is_fenced_by_client", "early_id", "accepts_interim")
}
