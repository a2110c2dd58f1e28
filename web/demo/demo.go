// Package demo serves the editor demo of `bivane dev`. `make web` builds assets from src.
package demo

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"net/http"
)

//go:embed assets
var assets embed.FS

// Site is a site that the visitor can connect an editor to.
type Site struct {
	Name       string   `json:"name"`
	Region     string   `json:"region"`
	Latitude   float64  `json:"latitude"`
	Longitude  float64  `json:"longitude"`
	ClientURLs []string `json:"client_urls"`
}

// Cluster is what the page needs besides the client ports.
type Cluster interface {
	ListSites(ctx context.Context) []Site
	IsNodeUp(ctx context.Context, name string) bool
	// IssueToken returns "" if the nodes need no token.
	IssueToken(documentID string) (string, error)
}

// NewHandler serves the page at "/", and the methods of cluster.
func NewHandler(cluster Cluster) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /sites.json", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(cluster.ListSites(r.Context()))
	})
	mux.HandleFunc("GET /is-up", func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(cluster.IsNodeUp(r.Context(), r.FormValue("node")))
	})
	mux.HandleFunc("GET /token", func(w http.ResponseWriter, r *http.Request) {
		if token, err := cluster.IssueToken(r.FormValue("document")); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
		} else {
			_, _ = io.WriteString(w, token)
		}
	})
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/index.html")
	})
	mux.HandleFunc("GET /{name}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/"+r.PathValue("name"))
	})
	return mux
}
