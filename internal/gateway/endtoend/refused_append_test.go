package endtoend

import (
	"net/url"
	"testing"

	"github.com/bivane/fabric/internal/serving/service"
)

func TestRefusedAppendCreatesNoDocument(t *testing.T) {
	node := startCluster(t, 3).Nodes()[0]
	foreignAlias := url.QueryEscape(service.MakeAlias("laptop", "alice"))
	for _, refusal := range []struct {
		query  string
		status int
		code   string
	}{
		{"client_seq=1&client_id=" + foreignAlias, 403, "client_id_taken"},
		{"client_seq=2&client_id=laptop", 409, "client_seq_gap"},
		{"expected_seq=1", 409, "expected_seq_mismatch"},
		{"history_id=1", 409, "history_changed"},
	} {
		requireReply(t, node, "POST /v1/docs/missing/edits?"+refusal.query, "a", refusal.status, `{"code": "`+refusal.code+`"}`)
		requireReply(t, node, "GET /v1/docs/missing", "", 404, `{"code": "not_found"}`)
	}
}
