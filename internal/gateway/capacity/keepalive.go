package capacity

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// shortKeepalive lets a client notice a silent node within 2 s.
	shortKeepalive = 1400 * time.Millisecond
	// editingPeriod is how long after an edit a connection counts as an editor's. Its next edit finds a silent node.
	editingPeriod = time.Minute
	// Each short keepalive costs one more ping, so these rates limit the cost to about 1% of a core.
	viewerPingsPerSecond, editorPingsPerSecond = 200, 20
)

// KeepaliveBudget decides which of a node's connections may ping it often. It is safe for concurrent use.
type KeepaliveBudget struct {
	viewers, editors *rate.Limiter
}

// NewKeepaliveBudget returns a full budget.
func NewKeepaliveBudget() *KeepaliveBudget {
	return &KeepaliveBudget{
		viewers: rate.NewLimiter(viewerPingsPerSecond, 4*viewerPingsPerSecond),
		editors: rate.NewLimiter(editorPingsPerSecond, 4*editorPingsPerSecond),
	}
}

// ChooseInterval returns the interval for Pong.keepalive_ms. editedAt is the time of the connection's last edit.
func (b *KeepaliveBudget) ChooseInterval(now, editedAt time.Time) time.Duration {
	limiter := b.viewers
	if now.Sub(editedAt) < editingPeriod {
		limiter = b.editors
	}
	if !limiter.AllowN(now, 1) {
		return 0
	}
	return shortKeepalive
}
