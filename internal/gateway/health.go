package gateway

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	isolationCheckInterval = 250 * time.Millisecond
	// A node that is slower than its site closes its WebSockets once in each redirectInterval, and then refuses new
	// ones for redirectDuration. In between it serves the clients that know no other node.
	redirectInterval = 30 * time.Second
	redirectDuration = 2 * time.Second
)

// watchHealth sends idle clients elsewhere, who would learn of an isolation only from their next keepalive, and never
// of a slow network. It acts on an isolation at the second check in a row, so that a brief false positive moves no client.
func (g *Gateway) watchHealth() {
	var redirectedAt time.Time
	for range g.config.HealthChanges {
		for wasIsolated := false; g.isIsolated() || g.isSlowerThanSite(); time.Sleep(isolationCheckInterval) {
			isRedirectDue := g.isSlowerThanSite() && time.Since(redirectedAt) >= redirectInterval
			if isRedirectDue {
				redirectedAt = time.Now()
				g.isRedirecting.Store(true)
				time.AfterFunc(redirectDuration, func() { g.isRedirecting.Store(false) })
			}
			isIsolated := g.isIsolated()
			if isRedirectDue || isIsolated && wasIsolated {
				_ = g.hub.CloseAll(context.Background()) // It fails only with its context.
			}
			wasIsolated = isIsolated
		}
	}
}

func (g *Gateway) isIsolated() bool {
	return !g.shuttingDown.Load() && g.config.CheckHealth().GetCode() == wire.ErrorCode_ERROR_CODE_SITE_ISOLATED
}

func (g *Gateway) isSlowerThanSite() bool {
	return !g.shuttingDown.Load() && g.config.IsSlowerThanSite != nil && g.config.IsSlowerThanSite()
}

// shouldRedirect reports whether r is a WebSocket handshake that another node should take. A load balancer gives
// the client's next attempt to one.
func (g *Gateway) shouldRedirect(r *http.Request) bool {
	return g.isSlowerThanSite() && strings.EqualFold(r.Header.Get("Upgrade"), "websocket") &&
		(g.isRedirecting.Load() || r.Header.Get("X-Forwarded-For") != "")
}
