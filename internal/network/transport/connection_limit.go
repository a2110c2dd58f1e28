package transport

import "errors"

var errEvicted = errors.New("the connection was closed to stay within the limit on open files")

// AdjustConnectionLimit adds delta to Config.MaxConnections. It is safe for concurrent use.
func (t *Transport) AdjustConnectionLimit(delta int) {
	t.mutex.Lock()
	t.connectionLimit += delta
	t.mutex.Unlock()
	if delta < 0 {
		t.enforceConnectionLimit()
	}
}

func (t *Transport) markUsed(c *connection) { c.lastUse.Store(t.useCount.Add(1)) }

// admitConnection counts c towards the limit. A refusal of c would let idle connections keep a needed peer out.
func (t *Transport) admitConnection(c *connection) {
	t.markUsed(c)
	t.enforceConnectionLimit()
}

func (t *Transport) enforceConnectionLimit() {
	for t.evictConnection() {
		t.warnings.Do(func() {
			t.config.Logger.Warn("closed the least recently used peer connection; raise the limit on open files (RLIMIT_NOFILE)")
		})
	}
}

// evictConnection closes the least recently used connection and returns true if connectionLimit is exceeded.
func (t *Transport) evictConnection() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.connections) <= t.connectionLimit {
		return false
	}
	var evicted *connection
	admittedCount := 0
	for _, c := range t.connections {
		if lastUse := c.lastUse.Load(); lastUse != 0 && c.ctx.Err() == nil {
			admittedCount++
			if evicted == nil || lastUse < evicted.lastUse.Load() {
				evicted = c
			}
		}
	}
	if admittedCount <= t.connectionLimit {
		return false
	}
	evicted.cancel(errEvicted)
	return true
}
