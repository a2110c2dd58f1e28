// Package origin decides which web pages may call a node, and answers CORS requests.
package origin

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/problem"
)

var defaultPorts = map[string]string{"http": ":80", "https": ":443"}

// Policy is a set of allowed origins.
type Policy struct {
	// DelayRefusal, unless it is nil, runs before a request is refused.
	DelayRefusal func(*http.Request)

	origins         map[string]bool
	hostnames       map[string]bool
	unauthenticated bool
}

// NewPolicy allows the node's own origin and allowedOrigins, in which "*" means any.
//
// The policy of an unauthenticated listener allows loopback origins instead of its own,
// and refuses public DNS names in the Host header, which is how DNS rebinding would reach it.
func NewPolicy(allowedOrigins []string, unauthenticated bool) (*Policy, error) {
	policy := &Policy{origins: map[string]bool{}, hostnames: map[string]bool{}, unauthenticated: unauthenticated}
	for _, origin := range allowedOrigins {
		if origin == "*" {
			if unauthenticated {
				return nil, fmt.Errorf(`%q requires authentication, or every web page could read every document`, origin)
			}
			policy.origins[origin] = true
			continue
		}
		normalized := strings.TrimSuffix(strings.ToLower(origin), "/")
		parsed, err := url.Parse(normalized)
		if err != nil || parsed.Host == "" || parsed.Scheme+"://"+parsed.Host != normalized || strings.Contains(origin, "*") {
			return nil, fmt.Errorf(`%q must be "*" or scheme://host[:port]`, origin)
		}
		policy.origins[strings.TrimSuffix(normalized, defaultPorts[parsed.Scheme])] = true
		policy.hostnames[parsed.Hostname()] = true
	}
	return policy, nil
}

// Wrap returns a handler that passes allowed requests to next and refuses others with 403.
func (p *Policy) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header, origin := w.Header(), r.Header.Get("Origin")
		header.Set("Vary", "Origin")
		header.Set("X-Content-Type-Options", "nosniff")
		if failure := p.checkRequest(origin, r.Host); failure != nil {
			if p.DelayRefusal != nil {
				p.DelayRefusal(r)
			}
			problem.Write(w, failure)
			return
		}
		if origin != "" {
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", "Retry-After")
		}
		if origin != "" && r.Method == http.MethodOptions {
			header.Set("Access-Control-Allow-Methods", "GET, HEAD, PUT, POST, PATCH, DELETE")
			header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
			header.Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (p *Policy) checkRequest(origin, host string) *protocol.Error {
	hostname := strings.ToLower((&url.URL{Host: host}).Hostname())
	if p.unauthenticated && isPublicName(hostname) && !p.hostnames[hostname] {
		return protocol.NewError(protocol.CodeOriginForbidden, "a node without authentication does not serve the host %.100q", host)
	}
	if origin == "" || p.origins["*"] || p.origins[origin] {
		return nil
	}
	if parsed, err := url.Parse(origin); err == nil && parsed.Host != "" {
		if p.unauthenticated && isLoopback(parsed.Hostname()) || !p.unauthenticated && parsed.Host == host {
			return nil
		}
	}
	return protocol.NewError(protocol.CodeOriginForbidden, "the origin %.100q is not in allowed_origins", origin)
}

func isLoopback(hostname string) bool {
	if address, err := netip.ParseAddr(hostname); err == nil {
		return address.IsLoopback()
	}
	return hostname == "localhost" || strings.HasSuffix(hostname, ".localhost")
}

// isPublicName reports whether a third party could control the DNS records of hostname.
func isPublicName(hostname string) bool {
	_, err := netip.ParseAddr(hostname)
	return err != nil && strings.Contains(hostname, ".") && !isLoopback(hostname)
}
