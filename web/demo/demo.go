// Package demo serves the editor demo of `bivane dev`. `make web` builds assets from src.
package demo

import (
	"context"
	"embed"
	"encoding/json"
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

// NewHandler serves the page at "/" and the result of listSites at "/sites.json".
func NewHandler(listSites func(context.Context) []Site) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /sites.json", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(listSites(r.Context()))
	})
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/index.html")
	})
	mux.HandleFunc("GET /{name}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, assets, "assets/"+r.PathValue("name"))
	})
	return mux
}
