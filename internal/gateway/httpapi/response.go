package httpapi

import (
	"encoding/json"
	"net/http"

	"github.com/bivane/fabric/client/protocol"
)

type createBody struct {
	ID      string `json:"id"`
	Created bool   `json:"created"`
}

type ackBody struct {
	Seq        uint64   `json:"seq"`
	Epoch      uint64   `json:"epoch"`
	Owner      string   `json:"owner"`
	StoredAt   []string `json:"stored_at"`
	HistoryID  uint64   `json:"history_id"`
	Hops       uint32   `json:"hops"`
	LookupHops uint32   `json:"lookup_hops"`
	Redirects  uint32   `json:"redirects"`
}

type snapshotBody struct {
	Seq uint64 `json:"seq"`
}

type sitesBody struct {
	Site  string     `json:"site"`
	Node  string     `json:"node"`
	Sites []siteBody `json:"sites"`
}

type siteBody struct {
	Name          string   `json:"name"`
	FailureDomain string   `json:"failure_domain"`
	URLs          []string `json:"urls"`
	RTTMs         float64  `json:"rtt_ms"`
}

// WriteSites sends the response of GET /v1/sites.
func WriteSites(w http.ResponseWriter, site, node string, sites []*protocol.Site) {
	body := sitesBody{Site: site, Node: node, Sites: []siteBody{}}
	for _, listed := range sites {
		body.Sites = append(body.Sites, siteBody{listed.Name, listed.FailureDomain, listed.Urls, listed.RttMs})
	}
	writeJSON(w, http.StatusOK, body)
}

func writeHeader(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	writeHeader(w, status)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the client has disconnected.
}
